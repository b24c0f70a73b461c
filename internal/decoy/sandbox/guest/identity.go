package guest

import (
	"errors"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// bindIdentity runs before any input of the attacker, so it can trust paths.
func (g *guest) bindIdentity(binding *control.Bind) error {
	if err := setHostname(binding.Hostname); err != nil {
		return err
	}
	g.kernel.setLastPID(binding.LastPID)
	if binding.BootTime != 0 {
		if err := g.kernel.setBootTime(time.Unix(0, int64(binding.BootTime))); err != nil {
			return err
		}
	}
	if binding.SystemDirectory != "" {
		if err := g.attachSystemDirectory(binding.SystemDirectory); err != nil {
			return err
		}
		g.hasBoundSystemDirectory = true
	}
	g.fileTime = int64(binding.FileTime)
	err := errors.Join(g.createFiles(binding.Files), g.setFileTimes(binding.Files), g.setFileTimes(g.skeleton))
	if g.isRestored {
		return err
	}
	for _, device := range control.Devices {
		_ = setFileTime(unix.AT_FDCWD, "/dev/"+device.Name, g.fileTime) // fails for a bound node of the host
	}
	return err
}

// setHostname passes exemptionMark, so that the call is not intercepted.
func setHostname(name string) error {
	_, _, errno := unix.Syscall(unix.SYS_SETHOSTNAME, uintptr(unsafe.Pointer(unsafe.StringData(name))), uintptr(len(name)), exemptionMark)
	if errno != 0 {
		return fmt.Errorf("set host name %q: %w", name, errno)
	}
	return nil
}

// locateFile returns the arguments that name file in a system call. The working
// directory is the sandbox's root.
func (g *guest) locateFile(file control.File) (directory int, path string) {
	if file.Path[0] == '/' {
		return unix.AT_FDCWD, "." + file.Path
	}
	return g.root.synthetic, file.Path
}

// createFiles trusts the paths in the root. A directory that exists keeps its mode.
func (g *guest) createFiles(files []control.File) error {
	defer unix.Umask(0o022)
	unix.Umask(0)
	for _, file := range files {
		directory, path := g.locateFile(file)
		var err error
		switch mode := uint32(file.Mode); mode & unix.S_IFMT {
		case unix.S_IFDIR:
			err = createDirectoryUnintercepted(directory, path, mode&^unix.S_IFMT)
		case unix.S_IFLNK:
			err = unix.Symlinkat(file.Content, directory, path)
		default:
			err = writeFileAt(directory, path, mode&^unix.S_IFMT, file.Content)
		}
		if err == nil && !g.singleID && (file.UID != 0 || file.GID != 0) {
			err = unix.Fchownat(directory, path, file.UID, file.GID, unix.AT_SYMLINK_NOFOLLOW)
		}
		if err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("create %s: %w", file.Path, err)
		}
	}
	return nil
}

// createDirectoryUnintercepted is unix.Mkdirat with exemptionMark.
func createDirectoryUnintercepted(parent int, path string, mode uint32) error {
	name, err := unix.BytePtrFromString(path)
	if err != nil {
		return err
	}
	if _, _, errno := unix.Syscall6(unix.SYS_MKDIRAT, uintptr(parent), uintptr(unsafe.Pointer(name)), uintptr(mode), exemptionMark, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// setFileTimes skips a file whose owner has no id in the sandbox.
func (g *guest) setFileTimes(files []control.File) error {
	for _, file := range files {
		directory, path := g.locateFile(file)
		if fileType := file.Mode & unix.S_IFMT; directory == unix.AT_FDCWD && fileType != unix.S_IFDIR && fileType != unix.S_IFLNK {
			freezeAccessTime(path)
		}
		if err := setFileTime(directory, path, g.fileTime+int64(file.Delay)); err != nil && !errors.Is(err, unix.EOVERFLOW) {
			return fmt.Errorf("set time of %s: %w", file.Path, err)
		}
	}
	return nil
}

func freezeAccessTime(path string) {
	if file, err := unix.Open(path, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0); err == nil {
		_ = accessInodeFlags(file, unix.FS_IOC_SETFLAGS, new(uint32(control.ImageFileFlags))) // tmpfs may lack them
		unix.Close(file)
	}
}

func setFileTime(directory int, path string, unixSeconds int64) error {
	return unix.UtimesNanoAt(directory, path, []unix.Timespec{{Sec: unixSeconds}, {Sec: unixSeconds}}, unix.AT_SYMLINK_NOFOLLOW)
}

func getSystemName() *unix.Utsname {
	var name unix.Utsname
	_, _, _ = unix.RawSyscall6(unix.SYS_UNAME, uintptr(unsafe.Pointer(&name)), 0, 0, exemptionMark, 0, 0) // fails only for an invalid address
	return &name
}

// clearHostNames replaces the names that the UTS namespace copied from the host.
func clearHostNames() error {
	return errors.Join(unix.Sethostname([]byte("localhost")), unix.Setdomainname([]byte("(none)")))
}
