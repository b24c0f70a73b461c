package decoyhost

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"decoysplice/internal/base/atomicfile"
)

// returnTTLFileName is the file of a slotStore with the agent's latest return_ttl. It
// applies to the archives that were written under a lower value.
const returnTTLFileName = "return_ttl"

// setReturnTTL applies link.FrameReturnTTL. A lower value shortens no existing slot's
// retention, since its visit may have departed under the higher one.
func (h *Host) setReturnTTL(returnTTL time.Duration) {
	if time.Duration(h.returnTTL.Swap(int64(returnTTL))) == returnTTL {
		return
	}
	for key := range h.retainedSlots.Range {
		slot := key.(*leasedSlot)
		go slot.enableRecovery(slot.raiseReturnTTL(returnTTL)) // it waits for a move
	}
	if h.store == nil {
		return
	}
	if err := atomicfile.Write(filepath.Join(h.store.directory, returnTTLFileName), []byte(returnTTL.String()), 0o600); err != nil {
		slog.Warn("saved slots may keep an earlier return_ttl after a restart", "error", err)
	}
}

// loadReturnTTL returns 0 if the store has no readable value.
func (s *slotStore) loadReturnTTL() time.Duration {
	text, err := os.ReadFile(filepath.Join(s.directory, returnTTLFileName))
	var returnTTL time.Duration
	if err == nil {
		returnTTL, err = time.ParseDuration(string(text))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the saved return_ttl is unreadable", "error", err)
	}
	return returnTTL
}

func (s *leasedSlot) raiseReturnTTL(returnTTL time.Duration) (current time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.returnTTL = max(s.returnTTL, returnTTL)
	return s.returnTTL
}
