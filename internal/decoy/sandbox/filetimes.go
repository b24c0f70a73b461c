package sandbox

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
)

const (
	// maxUncorrectedLag is the lag up to which files keep the times of their replay.
	maxUncorrectedLag = time.Second
	// restoreResolution is the original time within which inputs share one scan of the files.
	restoreResolution = 100 * time.Millisecond
)

// lateReplay is the interval in which a sandbox has run its latest late inputs.
type lateReplay struct {
	// endTime is that of the latest input or output, or zero if no interval is open.
	// restoreTime is when the previous interval was closed. Both are Unix nanoseconds.
	endTime, restoreTime atomic.Int64

	mutex                   sync.Mutex
	startTime, originalTime time.Time
}

func (r *lateReplay) extendInterval() {
	if endTime := r.endTime.Load(); endTime != 0 {
		r.endTime.CompareAndSwap(endTime, time.Now().UnixNano())
	}
}

// restoreFileTimes must precede input. It gives the files that the preceding late
// inputs changed the times that they had on the session's earlier decoy.
func (s *Sandbox) restoreFileTimes(input protocol.Message, sessionStartTime time.Time) error {
	if input.Has(protocol.Interactive) && !bytes.ContainsFunc(input.Data, unicode.IsControl) {
		return nil
	}
	r := &s.lateReplay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	originalTime, isLate := time.Now(), false
	if elapsed, isReplayed := protocol.GetOriginalTime(input); isReplayed {
		originalTime = sessionStartTime.Add(elapsed)
		isLate = time.Since(originalTime) > maxUncorrectedLag
	}
	// An emulator's deltas have its modification times, and programs show access times in seconds.
	isInSameSecond := input.Has(protocol.Emulated) && originalTime.Unix() == r.originalTime.Unix()
	if isLate && r.endTime.Load() != 0 && (isInSameSecond || originalTime.Sub(r.originalTime).Abs() < restoreResolution) {
		r.extendInterval()
		return nil
	}
	// The next interval includes the scan, during which a running program can write.
	nextStartTime, endTime := time.Now(), r.endTime.Swap(0)
	if endTime != 0 {
		request := &control.RestoreFileTimes{
			StartTime: int(r.startTime.UnixNano()), EndTime: int(endTime) + int(maxUncorrectedLag),
			OriginalStartTime: int(r.originalTime.UnixNano()), OriginalEndTime: int(originalTime.UnixNano()),
		}
		if _, err := s.call(s.ctx, request, 0); err != nil {
			return err
		}
		r.restoreTime.Store(time.Now().UnixNano())
	}
	if isLate {
		r.startTime, r.originalTime = nextStartTime, originalTime
		r.endTime.Store(time.Now().UnixNano())
	}
	return nil
}
