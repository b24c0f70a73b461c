package guest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// baseline is the state of a sandbox after its boot. journal/slot-reset.md explains
// why it covers all that programs can change.
type baseline struct {
	// paths holds each file of the writable file systems. None has content.
	paths       map[string]bool
	description []byte
	// lastInodes holds the last allocated number for each of inodeStrides.
	lastInodes map[string]uint64
}

// inodeStrides holds the inode numbers that each session uses up on each writable file
// system. The next session's numbers would otherwise tell how many files it has created.
var inodeStrides = map[string]uint64{".": 64, "/dev": 8, "/dev/shm": 8, "/run": 8}

// allocateInode returns 0 after an error.
func (g *guest) allocateInode(directory string) uint64 {
	var status unix.Stat_t
	if file, err := unix.Openat(g.root.upper, directory, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.Fstat(file, &status)
		unix.Close(file)
	}
	return status.Ino
}

func (g *guest) skipInodeNumbers() error {
	for directory, stride := range inodeStrides {
		g.baseline.lastInodes[directory] += stride
		for number, expected := uint64(0), g.baseline.lastInodes[directory]; number != expected; {
			if number = g.allocateInode(directory); number == 0 || number > expected {
				return fmt.Errorf("more than %d inodes were allocated in %s", stride, directory)
			}
		}
	}
	return nil
}

func (g *guest) recordBaseline() (err error) {
	if err := g.setFileTimes(g.skeleton); err != nil { // this copies its directories to the upper layer
		return err
	}
	g.cron.initialTable = readUntrusted("/etc/crontab")
	g.baseline.paths, g.baseline.lastInodes = map[string]bool{}, map[string]uint64{}
	if g.isRestored { // It is never reset, and its directories may nest too deeply for the walk.
		return nil
	}
	for directory := range inodeStrides {
		g.baseline.lastInodes[directory] = g.allocateInode(directory)
	}
	g.baseline.description, err = g.describeState(func(filePath string) (isKept bool, err error) {
		g.baseline.paths[filePath] = true
		return true, nil
	})
	return err
}

// reset answers control.Reset. Removing a changed file of the image leaves a whiteout
// in the upper layer, which the second pass finds.
func (g *guest) reset() error {
	if g.isRestored {
		return errors.New("a restored sandbox has no initial state")
	}
	g.recovery.closeListener()
	clear(g.deltas.checkers)
	g.scans.watch.close()
	g.scans.dropBaseline()
	g.scans = scanState{}
	if err := g.killPrograms(); err != nil {
		return err
	}
	_, err := g.describeState(func(filePath string) (isKept bool, err error) {
		if g.baseline.paths[filePath] {
			return true, nil
		}
		var status unix.Stat_t
		err = unix.Lstat(filePath, &status)
		if err == nil && status.Mode&unix.S_IFMT == unix.S_IFDIR && status.Nlink == 1 { // the mark of a merged directory
			return false, fmt.Errorf("%q differs from the image", filePath)
		}
		return false, os.RemoveAll(filePath) // it follows no symbolic link, and no program can race with it
	})
	if err != nil {
		return err
	}
	description, err := g.describeState(func(filePath string) (isKept bool, err error) {
		if !g.baseline.paths[filePath] {
			return false, fmt.Errorf("%q differs from the image", filePath)
		}
		return true, nil
	})
	if err == nil && !bytes.Equal(description, g.baseline.description) {
		err = errors.New("the attributes of a file, or of the guest, differ from those after the boot")
	}
	return errors.Join(err, g.skipInodeNumbers())
}

// killPrograms returns once the guest has no child, and so the sandbox no process.
func (g *guest) killPrograms() error {
	for options := unix.WNOHANG; ; {
		pid, err := unix.Wait4(-1, nil, options, nil)
		switch {
		case errors.Is(err, unix.ECHILD):
			for _, killed := range g.children {
				unix.Close(killed.pidDescriptor)
			}
			clear(g.children)
			clear(g.loginPIDs)
			g.cron.stopDaemon()
			return nil
		case err != nil && !errors.Is(err, unix.EINTR):
			return os.NewSyscallError("wait4", err)
		case pid == 0:
			// This visits every process of the host, so it is skipped if there is no child.
			_ = unix.Kill(-1, unix.SIGKILL)
			options = 0
		}
	}
}

// stateWalker appends the attributes of files to description. Their times are left
// out, because each binding sets them.
type stateWalker struct {
	// filter precedes the visit of each file, by its path in the sandbox.
	filter      func(filePath string) (isKept bool, err error)
	description []byte
	buffer      []byte
}

func (g *guest) describeState(filter func(filePath string) (isKept bool, err error)) ([]byte, error) {
	const bufferSize, limitCount = 4096, 16
	w := stateWalker{filter: filter, buffer: make([]byte, bufferSize)}
	// The root is read through its upper layer, which has only the changes.
	err := errors.Join(w.visitFile(g.root.upper, ".", "/", 0), w.visitFile(unix.AT_FDCWD, "/dev", "/dev", 0), w.visitFile(unix.AT_FDCWD, "/run", "/run", 0))
	for resource := range limitCount { // a program can set them with prlimit
		var limit unix.Rlimit
		err = errors.Join(err, unix.Getrlimit(resource, &limit))
		w.appendNumbers(limit.Cur, limit.Max)
	}
	// A later thread of the guest is not hidden.
	var threads unix.Stat_t
	err = errors.Join(err, unix.Fstatat(g.kernel.self, "task", &threads, 0))
	w.appendNumbers(uint64(threads.Nlink)) //nolint:unconvert // it has 32 bits on arm64
	// A socket that was sent over itself lasts until the kernel collects it.
	sockets, openErr := unix.Openat(g.kernel.self, "net/unix", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if openErr != nil {
		return nil, fmt.Errorf("open net/unix: %w", openErr)
	}
	defer unix.Close(sockets)
	size, readErr := unix.Read(sockets, w.buffer)
	return append(w.description, w.buffer[:max(size, 0)]...), errors.Join(err, readErr)
}

func (w *stateWalker) appendNumbers(numbers ...uint64) {
	for _, number := range numbers {
		w.description = binary.AppendUvarint(w.description, number)
	}
}

func (w *stateWalker) visitFile(parent int, name, filePath string, parentDevice uint64) error {
	var status unix.Stat_t
	if err := unix.Fstatat(parent, name, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return fmt.Errorf("stat %q: %w", filePath, err)
	}
	w.description = append(w.description, filePath...)
	w.appendNumbers(0, status.Ino, uint64(status.Mode), uint64(status.Uid), uint64(status.Gid))
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFDIR:
		return w.visitDirectory(parent, name, filePath, status.Dev, status.Dev != parentDevice)
	case unix.S_IFCHR: // it can have an ACL
		size, _ := unix.Llistxattr(filePath, nil) // a file system without attributes gives -1
		w.appendNumbers(uint64(size))
	}
	return nil
}

func (w *stateWalker) visitDirectory(parent int, name, filePath string, device uint64, isMountPoint bool) error {
	directory, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %q: %w", filePath, err)
	}
	defer unix.Close(directory)
	// A file system that lacks attributes or flags gives the same failure each time.
	attributeSize, _ := unix.Flistxattr(directory, nil)
	var flags uint32
	_ = accessInodeFlags(directory, unix.FS_IOC_GETFLAGS, &flags)
	w.appendNumbers(uint64(attributeSize), uint64(flags))
	if isMountPoint { // this counts removed files that are still open
		var usage unix.Statfs_t
		err = unix.Fstatfs(directory, &usage)
		w.appendNumbers(usage.Bfree, usage.Ffree)
	}
	var names []string
	for size := 1; size > 0 && err == nil; {
		size, err = unix.Getdents(directory, w.buffer)
		_, _, names = unix.ParseDirent(w.buffer[:max(size, 0)], -1, names)
	}
	if err != nil {
		return fmt.Errorf("list %q: %w", filePath, err)
	}
	for _, name := range names {
		childPath := path.Join(filePath, name)
		isKept, err := w.filter(childPath)
		if isKept {
			err = w.visitFile(directory, name, childPath, device)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
