package decoyhost

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/link"
)

const (
	// deliveryTimeout bounds the wait of a stopping host for its agent.
	deliveryTimeout = 2 * time.Second
	// reportsFileName is the file of a slotStore with the reports that no agent had stored at the host's stop.
	reportsFileName = "reports.json"
)

// savedReports is the content of reportsFileName. The IDs continue, so that the agent's first acknowledgement removes what it has.
type savedReports struct {
	FirstID uint64       `json:"first_id"`
	Frames  []link.Frame `json:"frames"`
}

// deliverReports returns when the agent has stored all that the slots have done so far, or after deliveryTimeout.
func (h *Host) deliverReports() {
	const pollInterval = 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), deliveryTimeout)
	defer cancel()
	h.recorders.Flush(ctx)
	// A report is in no queue while it moves between them, so two checks in sequence must find them empty.
	for emptyCount := 0; emptyCount < 2 && h.reports.hasAgent() && sleep.For(ctx, pollInterval); {
		if emptyCount++; len(h.events) > 0 || len(h.activities.frames) > 0 || len(h.reports.getUnacknowledged().Frames) > 0 {
			emptyCount = 0
		}
	}
}

// saveReports leaves the unacknowledged reports to the next process.
func (h *Host) saveReports() {
	remainder := h.reports.getUnacknowledged()
	if len(remainder.Frames) == 0 {
		return
	}
	encoded, err := json.Marshal(remainder)
	if h.store == nil {
		err = errors.New("the host stores no slots")
	} else if err == nil {
		err = atomicfile.Write(filepath.Join(h.store.directory, reportsFileName), encoded, 0o600)
	}
	if err != nil {
		slog.Warn("reports end with the host", "count", len(remainder.Frames), "reason", err)
	}
}

// loadReports precedes Serve. It removes the file, because a later process cannot tell which of its reports have been stored.
func (h *Host) loadReports() {
	path := filepath.Join(h.store.directory, reportsFileName)
	var saved savedReports
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = errors.Join(json.Unmarshal(encoded, &saved), os.Remove(path), atomicfile.SyncDirectory(h.store.directory))
	}
	if err == nil {
		h.reports.restore(saved)
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the reports of the previous process are unreadable", "path", path, "error", err)
	}
}
