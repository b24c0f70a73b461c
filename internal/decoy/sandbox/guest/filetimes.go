package guest

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

const (
	// fileClockTick is the most by which the kernel's clock for file times lags.
	fileClockTick = 10 * time.Millisecond
	// maxRestoreDepth bounds the descriptors that a scan holds.
	maxRestoreDepth = 64
)

// restoreFileTimes ignores errors, since programs can remove or protect a file at any
// time. It follows no symbolic link.
func (g *guest) restoreFileTimes(request *control.RestoreFileTimes) {
	var visitFile func(parent int, name string, depth int)
	visitFile = func(parent int, name string, depth int) {
		var status unix.Stat_t
		err := unix.Fstatat(parent, name, &status, unix.AT_SYMLINK_NOFOLLOW)
		if err != nil || status.Mode&unix.S_IFMT == unix.S_IFCHR {
			return
		}
		times := []unix.Timespec{convertReplayTime(status.Atim, request), convertReplayTime(status.Mtim, request)}
		if times[0].Nsec != unix.UTIME_OMIT || times[1].Nsec != unix.UTIME_OMIT {
			_ = unix.UtimesNanoAt(parent, name, times, unix.AT_SYMLINK_NOFOLLOW)
		}
		if status.Mode&unix.S_IFMT != unix.S_IFDIR || depth == maxRestoreDepth {
			return
		}
		directory, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_NOATIME|unix.O_CLOEXEC, 0)
		if err != nil {
			return
		}
		file := os.NewFile(uintptr(directory), name)
		defer file.Close()
		children, _ := file.Readdirnames(0)
		for _, child := range children {
			visitFile(directory, child, depth+1)
		}
	}
	for _, root := range []string{".", "/dev", "/run"} {
		visitFile(g.root.upper, root, 0)
	}
	for _, checker := range g.deltas.checkers {
		checker.ConvertModTimes(func(modTime unix.Timespec) unix.Timespec { return convertReplayTime(modTime, request) })
	}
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
