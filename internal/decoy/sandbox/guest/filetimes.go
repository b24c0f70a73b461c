package guest

import (
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// fileClockTick is the most by which the kernel's clock for file times lags.
const fileClockTick = 10 * time.Millisecond

// restoreFileTimes answers control.RestoreFileTimes.
func (g *guest) restoreFileTimes(request *control.RestoreFileTimes) error {
	if err := g.ensureTree(); err != nil {
		return err
	}
	convert := func(fileTime unix.Timespec) unix.Timespec { return convertReplayTime(fileTime, request) }
	g.deltas.tree.ConvertTimes(convert)
	for _, checker := range g.deltas.checkers {
		checker.ConvertModTimes(convert)
	}
	return nil
}

// convertReplayTime returns UTIME_OMIT for a fileTime outside the interval of request.
func convertReplayTime(fileTime unix.Timespec, request *control.RestoreFileTimes) unix.Timespec {
	nanoseconds := int(fileTime.Nano())
	if nanoseconds < request.StartTime-int(fileClockTick) || nanoseconds > request.EndTime {
		return unix.Timespec{Nsec: unix.UTIME_OMIT}
	}
	elapsed := min(nanoseconds-request.StartTime, request.OriginalEndTime-request.OriginalStartTime)
	return unix.NsecToTimespec(int64(request.OriginalStartTime + max(elapsed, 0)))
}
