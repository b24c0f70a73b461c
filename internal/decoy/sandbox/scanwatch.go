package sandbox

import (
	"context"
	"log/slog"
	"os"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// fileWatches leaves half of the kernel's default fs.fanotify.max_user_groups to the host's other programs.
var fileWatches = semaphore.NewWeighted(64)

// startFileWatch gives the guest a fanotify group for its upper layer, which only the host's root can create.
// Without one, each scan visits every file. Kernels before 6.5 report no writes through an overlay.
func (s *Sandbox) startFileWatch() {
	if s.scans.hasTriedWatch || !HasIDRanges() || !isKernelAtLeast(6, 6) || !fileWatches.TryAcquire(1) {
		return
	}
	s.scans.hasTriedWatch = true
	if err := s.sendFileWatch(); err != nil {
		fileWatches.Release(1)
		slog.Debug("a slot's scans have no watch", "error", err)
		return
	}
	s.scans.hasWatch = true
	context.AfterFunc(s.ctx, func() { fileWatches.Release(1) })
}

// HasFileWatch reports whether scans can skip the files without an event. Its call must not overlap one.
func (s *Sandbox) HasFileWatch() bool { return s.scans.hasWatch }

func (s *Sandbox) sendFileWatch() error {
	upper, err := s.openUpperLayer()
	if err != nil {
		return err
	}
	defer upper.Close()
	group, err := unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_REPORT_FID|unix.FAN_NONBLOCK|unix.FAN_CLOEXEC, unix.O_RDONLY)
	if err != nil {
		return os.NewSyscallError("fanotify_init", err)
	}
	defer unix.Close(group)
	const events = unix.FAN_MODIFY | unix.FAN_ATTRIB | unix.FAN_CREATE | unix.FAN_DELETE | unix.FAN_MOVE | unix.FAN_ONDIR
	if err := unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, events, int(upper.Fd()), "."); err != nil {
		return os.NewSyscallError("fanotify_mark", err)
	}
	_, err = s.control.call(s.ctx, &control.WatchFiles{}, group)
	return err
}
