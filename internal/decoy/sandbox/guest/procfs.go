package guest

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// kernelControls holds files of /proc that are hidden or read-only after boot.
type kernelControls struct {
	lastPID     int
	timeOffsets int
}

// mountProc mounts the new root's /proc with the image's entries on top.
func mountProc(limits control.Limits) (kernel kernelControls, err error) {
	err = mountBelowEntries("proc", func(names []string) error {
		_ = unix.Unmount("proc", unix.MNT_DETACH) // fails if the entries were extracted instead of shared
		if err := (fileSystem{"proc", "proc", "proc", kernelMountFlags, ""}).mount(); err != nil {
			return err
		}
		if kernel.lastPID, err = unix.Open("proc/sys/kernel/ns_last_pid", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
			return fmt.Errorf("open ns_last_pid: %w", err)
		}
		if kernel.timeOffsets, err = unix.Open("proc/self/timens_offsets", unix.O_WRONLY|unix.O_CLOEXEC, 0); err != nil {
			return fmt.Errorf("open timens_offsets: %w", err)
		}
		for _, name := range names {
			if pid, _ := strconv.Atoi(name); pid > 1 {
				kernel.setLastPID(pid - 1)
				if errno := forkZombie(); errno != 0 {
					return fmt.Errorf("create process %d: %w", pid, errno)
				}
			}
		}
		return errors.Join(renameThreads(), limitIPC(limits), bindReadOnly("proc/sys", "proc/sys"))
	})
	return kernel, err
}

// forkZombie creates a child that exits at once. It has no exit signal, so wait4
// ignores it and it keeps its directory in /proc.
func forkZombie() syscall.Errno {
	return syscall.Errno(-min(cloneAndExit(unix.CLONE_VM|unix.CLONE_VFORK|unix.CLONE_FILES|unix.CLONE_FS), 0))
}

// renameThreads hides the executable's name. Threads are not listed in /proc,
// but /proc/2 can be opened.
func renameThreads() error {
	threads, err := os.ReadDir("proc/self/task")
	for _, thread := range threads {
		err = errors.Join(err, writeFile("proc/self/task/"+thread.Name()+"/comm", "systemd"))
	}
	return err
}

// limitIPC bounds System V objects, whose memory belongs to no process. Only the
// namespace's root may do that, so a single-id sandbox of another user cannot.
func limitIPC(limits control.Limits) error {
	for name, value := range map[string]string{
		"shmall": strconv.FormatUint(limits.MemoryBytes/4/uint64(os.Getpagesize()), 10),
		"msgmni": "16",
		"sem":    "250 32000 32 128",
	} {
		if err := writeFile("proc/sys/kernel/"+name, value); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// setLastPID has no effect if pid exceeds pid_max. The proxy then translates PIDs.
func (k kernelControls) setLastPID(pid int) {
	_, _ = unix.Pwrite(k.lastPID, strconv.AppendInt(nil, int64(pid), 10), 0)
}

func (k kernelControls) raiseLastPID(pid int) {
	var text [16]byte
	size, err := unix.Pread(k.lastPID, text[:], 0)
	if err != nil {
		return
	}
	if current, err := strconv.Atoi(string(bytes.TrimSpace(text[:size]))); err == nil && current < pid {
		k.setLastPID(pid)
	}
}

// setBootTime gives the main thread's future children a time namespace.
func (k kernelControls) setBootTime(bootTime time.Time) error {
	if err := unix.Unshare(unix.CLONE_NEWTIME); err != nil {
		return fmt.Errorf("create time namespace: %w", err)
	}
	// The clocks are read in this order so that btime never rounds to the second
	// before bootTime.
	uptime := max(time.Since(bootTime), 0)
	var offsets []byte
	for _, clock := range []int32{unix.CLOCK_MONOTONIC, unix.CLOCK_BOOTTIME} {
		var now unix.Timespec
		if err := unix.ClockGettime(clock, &now); err != nil {
			return os.NewSyscallError("clock_gettime", err)
		}
		offset := unix.NsecToTimespec(uptime.Nanoseconds() - now.Nano())
		offsets = fmt.Appendf(offsets, "%d %d %d\n", clock, offset.Sec, offset.Nsec)
	}
	if _, err := unix.Write(k.timeOffsets, offsets); err != nil {
		return fmt.Errorf("set boot time %s: %w", bootTime, err)
	}
	return nil
}
