package guest

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

const archiveBufferSize = 64 << 10

// subtreePathSize is the length of a directory's path from which its files are in a control.ModeSubtree.
const subtreePathSize = 1024

// tmpfsInodeFlags are FS_IMMUTABLE_FL, FS_APPEND_FL, FS_NODUMP_FL and FS_NOATIME_FL. The files of a layer have others too.
const tmpfsInodeFlags = 0xf0

// opaqueAttribute marks a directory of the upper layer that hides its namesakes in the other layers.
const opaqueAttribute = "user.overlay.opaque"

// archivedMounts follow the upper layer in an archive. They are relative to the root.
var archivedMounts = []string{"dev", "run"}

// extent precedes each run of data of a regular file in an archive. The last one is empty.
type extent struct{ Offset, Size int64 }

// save answers control.Save. No program runs meanwhile, so paths can be trusted.
func (g *guest) save(pipe int) (err error) {
	if err := g.checkIdle(); err != nil && !g.isShutDown {
		return err
	}
	output, err := duplicateFile(pipe)
	if err != nil {
		return err
	}
	defer output.Close()
	defer func() { err = errors.Join(err, os.Chdir("/")) }()
	var terminals unix.Stat_t
	if err := unix.Stat(control.TerminalDirectory, &terminals); err != nil {
		return os.NewSyscallError("stat", err)
	}
	w := archiveWriter{output: bufio.NewWriterSize(output, archiveBufferSize), linkedPaths: map[[2]uint64]string{}, terminalDevice: terminals.Dev, showsReboot: g.isShutDown}
	err = w.writeTree(g.root.upper, ".")
	for _, name := range archivedMounts {
		err = errors.Join(err, w.writeTree(unix.AT_FDCWD, "/"+name))
	}
	return errors.Join(err, w.output.Flush())
}

// checkIdle fails if the sandbox has state that is in no file.
func (g *guest) checkIdle() error {
	if g.hasPrograms() {
		return errors.New("a program is running")
	}
	if g.hasCronJobs() {
		return errors.New("cron has jobs")
	}
	for _, name := range []string{"/proc/sysvipc/msg", "/proc/sysvipc/sem", "/proc/sysvipc/shm"} {
		table, _ := os.ReadFile(name) // the kernel may lack System V IPC
		if strings.Count(string(table), "\n") > 1 {
			return fmt.Errorf("%s lists objects", name)
		}
	}
	return nil
}

func duplicateFile(descriptor int) (*os.File, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 3)
	return os.NewFile(uintptr(duplicate), "archive"), os.NewSyscallError("fcntl", err)
}

// enterDirectory exists because the calls for extended attributes take no directory descriptor.
func enterDirectory(parent int, name string) error {
	directory, err := unix.Openat(parent, name, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s: %w", name, err)
	}
	defer unix.Close(directory)
	return os.NewSyscallError("fchdir", unix.Fchdir(directory))
}

type archiveWriter struct {
	output *bufio.Writer
	// linkedPaths holds the first path of each file with hard links, by device and inode.
	linkedPaths map[[2]uint64]string
	// terminalDevice is the file system of control.TerminalDirectory, which is left out.
	terminalDevice uint64
	// showsReboot drops renamed device nodes.
	showsReboot bool
	// subtreePaths lead from the current tree to the working directory.
	subtreePaths []string
}

func (w *archiveWriter) writeTree(parent int, name string) error {
	if err := enterDirectory(parent, name); err != nil {
		return err
	}
	return errors.Join(w.writeFile("."), control.WriteArchiveEntry(w.output, control.ArchiveEntry{}))
}

func (w *archiveWriter) writeFile(name string) (err error) {
	var status unix.Stat_t
	if err := unix.Lstat(name, &status); err != nil {
		return fmt.Errorf("stat %.200q: %w", name, err)
	}
	fileType, id := status.Mode&unix.S_IFMT, [2]uint64{status.Dev, status.Ino}
	if status.Dev == w.terminalDevice {
		return nil
	}
	if fileType == unix.S_IFCHR && status.Rdev != 0 && (len(w.subtreePaths) > 0 || !isInitialDevice(name, status.Rdev)) { // 0 is a whiteout
		if w.showsReboot {
			return nil
		}
		return fmt.Errorf("the device node %.200q cannot be created again", name)
	}
	if target := w.linkedPaths[id]; target != "" {
		return control.WriteArchiveEntry(w.output, control.ArchiveEntry{Path: name, Target: target})
	}
	if status.Nlink > 1 && fileType != unix.S_IFDIR {
		w.linkedPaths[id] = path.Join(path.Join(w.subtreePaths...), name)
	}
	entry := describeStatus(&status)
	entry.Path = name
	if entry.Attributes, err = readAttributes(name); err != nil {
		return fmt.Errorf("read the attributes of %.200q: %w", name, err)
	}
	switch fileType {
	case unix.S_IFDIR, unix.S_IFREG:
		return w.writeContents(entry)
	case unix.S_IFLNK:
		entry.Target, err = os.Readlink(name)
	}
	return errors.Join(err, control.WriteArchiveEntry(w.output, entry))
}

func isInitialDevice(name string, number uint64) bool {
	for _, device := range control.Devices {
		if device.Name == name {
			return number == unix.Mkdev(device.Major, device.Minor)
		}
	}
	return false
}

// writeContents writes the entry of a directory or a regular file, and what that holds.
func (w *archiveWriter) writeContents(entry control.ArchiveEntry) error {
	file, err := os.OpenFile(entry.Path, os.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	entry.Flags, entry.IsPartial = readInodeFlags(int(file.Fd())), entry.Mode&unix.S_IFMT == unix.S_IFDIR
	if err := control.WriteArchiveEntry(w.output, entry); err != nil {
		return err
	}
	if !entry.IsPartial {
		return writeExtents(w.output, file)
	}
	names, err := file.Readdirnames(0)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if len(entry.Path) < subtreePathSize {
		err = w.writeFiles(entry.Path, names)
	} else {
		err = w.writeSubtree(entry.Path, names)
	}
	if err != nil {
		return err
	}
	entry.IsPartial = false
	return control.WriteArchiveEntry(w.output, entry)
}

func (w *archiveWriter) writeFiles(directory string, names []string) error {
	for _, name := range slices.Backward(names) { // tmpfs lists the newest first
		if err := w.writeFile(path.Join(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

func (w *archiveWriter) writeSubtree(directory string, names []string) error {
	if err := control.WriteArchiveEntry(w.output, control.ArchiveEntry{Path: directory, Mode: control.ModeSubtree}); err != nil {
		return err
	}
	w.subtreePaths = append(w.subtreePaths, directory)
	defer func() { w.subtreePaths = w.subtreePaths[:len(w.subtreePaths)-1] }()
	if err := runInDirectory(directory, func() error { return w.writeFiles(".", names) }); err != nil {
		return err
	}
	return control.WriteArchiveEntry(w.output, control.ArchiveEntry{})
}

// runInDirectory holds no descriptor, since subtrees can nest deeply. directory is clean and relative.
func runInDirectory(directory string, run func() error) error {
	if err := os.Chdir(directory); err != nil {
		return err
	}
	if err := run(); err != nil {
		return err
	}
	return os.Chdir(strings.Repeat("../", 1+strings.Count(directory, "/")))
}

func writeExtents(output io.Writer, file *os.File) error {
	for end := int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return binary.Write(output, binary.LittleEndian, extent{})
		}
		if err == nil {
			end, err = file.Seek(start, unix.SEEK_HOLE)
		}
		if err := errors.Join(err, binary.Write(output, binary.LittleEndian, extent{start, end - start})); err != nil {
			return err
		}
		if _, err := io.CopyN(output, io.NewSectionReader(file, start, end-start), end-start); err != nil {
			return err
		}
	}
}
