package sandbox

import (
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// startFileWatch gives the guest a fanotify group for its upper layer, which only the host's root can create.
// Without one, each scan visits every file. Kernels before 6.5 report no writes through an overlay.
func (s *Sandbox) startFileWatch() {
	if s.scans.hasTriedWatch || !HasIDRanges() || !isKernelAtLeast(6, 6) {
		return
	}
	err := s.sendFileWatch()
	if s.scans.hasTriedWatch, s.scans.hasWatch = true, err == nil; err != nil {
		slog.Debug("a slot's scans have no watch", "error", err)
	}
}

// createWatchGroup charges the group to userID. The kernel gives each user 128, and the recorder needs those of root.
func createWatchGroup(userID int) (group int, err error) {
	done := make(chan struct{})
	go runOnExitingThread(func() {
		defer close(done)
		const unchanged, noSetuidFixup = ^uintptr(0), 1 << 2 // SECBIT_NO_SETUID_FIXUP keeps the capabilities.
		if err = os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_SECUREBITS, noSetuidFixup, 0, 0, 0)); err != nil {
			return
		}
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, unchanged, uintptr(userID), unchanged); errno != 0 {
			err = os.NewSyscallError("setresuid", errno)
			return
		}
		group, err = unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_REPORT_FID|unix.FAN_NONBLOCK|unix.FAN_CLOEXEC, unix.O_RDONLY)
		err = os.NewSyscallError("fanotify_init", err)
	})
	<-done
	return group, err
}

// HasFileWatch reports whether scans can skip the files without an event. Its call must not overlap one.
func (s *Sandbox) HasFileWatch() bool { return s.scans.hasWatch }

func (s *Sandbox) sendFileWatch() error {
	upper, err := s.openUpperLayer()
	if err != nil {
		return err
	}
	defer upper.Close()
	group, err := createWatchGroup(s.hostID)
	if err != nil {
		return err
	}
	defer unix.Close(group)
	const events = unix.FAN_MODIFY | unix.FAN_ATTRIB | unix.FAN_CREATE | unix.FAN_DELETE | unix.FAN_MOVE | unix.FAN_ONDIR
	if err := unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, events, int(upper.Fd()), "."); err != nil {
		return os.NewSyscallError("fanotify_mark", err)
	}
	_, err = s.control.call(s.ctx, &control.WatchFiles{}, group)
	return err
}
