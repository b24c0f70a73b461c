package guest

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// kernelControls holds files of /proc that are hidden or read-only after boot.
type kernelControls struct {
	lastPID     int
	timeOffsets int
	hostname    int
	// self is the guest's own directory.
	self int
}

// mountProc mounts the new root's /proc with the synthetic files on top.
func (g *guest) mountProc(boot control.Boot) error {
	if err := (fileSystem{"proc", "proc", "proc", kernelMountFlags, ""}).mount(); err != nil {
		return err
	}
	var errs [4]error
	g.kernel.lastPID, errs[0] = unix.Open("proc/sys/kernel/ns_last_pid", unix.O_RDWR|unix.O_CLOEXEC, 0)
	g.kernel.timeOffsets, errs[1] = unix.Open("proc/self/timens_offsets", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	g.kernel.self, errs[2] = openPath("proc/self")
	g.kernel.hostname, errs[3] = unix.Open("proc/sys/kernel/hostname", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err := errors.Join(errs[:]...); err != nil {
		return fmt.Errorf("open ns_last_pid, hostname and timens_offsets: %w", err)
	}
	err := g.hideThreads()
	if !boot.OwnsKernel {
		err = errors.Join(err, limitIPC(boot.Limits), bindReadOnly("proc/sys", "proc/sys"))
	}
	return errors.Join(err, g.coverProcEntries(g.skeleton), g.bindSynthetic(control.BootIDPath, "proc/sys/kernel/random/boot_id"))
}

// listProcEntries returns the names in /proc that files cover.
func listProcEntries(files []control.File) (names []string) {
	for _, file := range files {
		if !strings.ContainsAny(file.Path, "./") {
			names = append(names, file.Path)
		}
	}
	return names
}

func (g *guest) coverProcEntries(files []control.File) (err error) {
	for _, name := range listProcEntries(files) {
		err = errors.Join(err, g.bindSynthetic(name, "proc/"+name))
	}
	return err
}

// addProcesses leaves out a process whose PID a program has, or whose unit is stopped. It can be repeated.
func (g *guest) addProcesses(files []control.File) error {
	if err := g.createFiles(files); err != nil {
		return err
	}
	for _, file := range files {
		if pid, isCover := strings.CutPrefix(file.Path, control.StatCoverPrefix); isCover {
			if err := g.bindSynthetic(file.Path, "/proc/"+pid+"/stat"); err != nil && !errors.Is(err, unix.ENOENT) { // It may have exited.
				return err
			}
		}
	}
	stoppedPIDs, result := g.removeStoppedDaemons(files), make(chan error)
	go func() { // the seccomp filter of the main thread refuses clone3
		var err error
		for _, name := range listProcEntries(files) {
			pid, _ := strconv.Atoi(name)
			isCreated := !stoppedPIDs[pid] && forkZombie(int32(pid))
			if isCreated {
				err = errors.Join(err, g.bindSynthetic(name, "/proc/"+name))
			}
		}
		result <- err
	}()
	return <-result
}

// forkZombie creates a child that exits at once. It has no exit signal, so wait4
// ignores it and it keeps its directory in /proc.
func forkZombie(pid int32) (isCreated bool) {
	arguments := cloneArguments{flags: unix.CLONE_VM | unix.CLONE_VFORK | unix.CLONE_FILES | unix.CLONE_FS, pids: &pid, pidCount: 1}
	return cloneAndExit(&arguments, unsafe.Sizeof(arguments)) > 0
}

// cloneArguments is struct clone_args.
type cloneArguments struct {
	flags    uint64
	_        [7]uint64
	pids     *int32
	pidCount uint64
}

// hideThreads covers the directories of the guest's other threads. They are not
// listed in /proc, but can be opened, and some of their files are writable.
func (g *guest) hideThreads() error {
	threads, err := os.ReadDir("proc/self/task")
	for _, thread := range threads {
		err = errors.Join(err, writeFile("proc/self/task/"+thread.Name()+"/comm", "systemd"))
		if thread.Name() != "1" {
			err = errors.Join(err, g.bindSynthetic(control.EmptyPath, "proc/"+thread.Name()))
		}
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

// readLastPID returns 0 after an error.
func (k kernelControls) readLastPID() int {
	var text [16]byte
	size, _ := unix.Pread(k.lastPID, text[:], 0)
	pid, _ := strconv.Atoi(string(bytes.TrimSpace(text[:max(size, 0)])))
	return pid
}

// readHostname avoids uname, which is intercepted and returns the name that the machine has noted.
func (k kernelControls) readHostname() (string, error) {
	var text [len(unix.Utsname{}.Nodename)]byte
	size, err := unix.Pread(k.hostname, text[:], 0)
	return strings.TrimSuffix(string(text[:max(size, 0)]), "\n"), os.NewSyscallError("read the host name", err)
}

func (k kernelControls) raiseLastPID(pid int) {
	if k.readLastPID() < pid {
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
