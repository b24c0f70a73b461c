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
	"unsafe"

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

// save answers control.Save.
func (g *guest) save(pipe int) error {
	if err := g.checkIdle(); err != nil && !g.isShutDown {
		return err
	}
	return g.writeArchive(pipe, archiveWriter{showsReboot: g.isShutDown})
}

// writeArchive completes w. No program runs meanwhile, so paths can be trusted.
func (g *guest) writeArchive(pipe int, w archiveWriter) (err error) {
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
	w.terminalDevice, w.output, w.linkedPaths = terminals.Dev, bufio.NewWriterSize(output, archiveBufferSize), map[[2]uint64]string{}
	w.upper, w.omitsStaleFiles = g.root.upper, w.showsReboot && g.hasPrograms()
	if err = w.writeTree(g.root.upper, "."); err == nil && w.mergedDirectory != "" && !isHiddenByUpperLayer(g.root.upper, w.mergedDirectory) {
		err = fmt.Errorf("the upper layer lacks the directory %s", w.mergedDirectory)
	}
	for _, name := range archivedMounts {
		err = errors.Join(err, w.writeTree(unix.AT_FDCWD, "/"+name))
	}
	return errors.Join(err, w.leaseErr, w.output.Flush())
}

// isHiddenByUpperLayer reports whether a whiteout, another file or an opaque directory hides the layers' name, which upper lacks as a directory.
func isHiddenByUpperLayer(upper int, name string) bool {
	if enterDirectory(upper, ".") != nil {
		return false
	}
	prefix := ""
	for element := range strings.SplitSeq(name, "/") {
		prefix = path.Join(prefix, element)
		var status unix.Stat_t
		if unix.Lstat(prefix, &status) != nil {
			return false
		}
		if _, err := unix.Lgetxattr(prefix, opaqueAttribute, nil); err == nil || status.Mode&unix.S_IFMT != unix.S_IFDIR {
			return true
		}
	}
	return false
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
	// showsReboot drops renamed device nodes, and omitsStaleFiles the matches of stalePatterns.
	showsReboot, omitsStaleFiles bool
	// treePath is the sandbox's path of the current tree.
	treePath string
	// subtreePaths lead from there to the working directory.
	subtreePaths []string
	upper        int
	// mergedDirectory is that of control.Snapshot until it is written, and mergedRoot meanwhile.
	mergedDirectory, mergedRoot string
	// leaseErr is set if a file was left out, because a program holds a write lease on it.
	leaseErr error
}

func (w *archiveWriter) writeTree(parent int, name string) error {
	if err := enterDirectory(parent, name); err != nil {
		return err
	}
	w.treePath = path.Join("/", name)
	return errors.Join(w.writeFile("."), control.WriteArchiveEntry(w.output, control.ArchiveEntry{}))
}

// writeMergedDirectory reads through the overlay, and marks the result as opaque.
func (w *archiveWriter) writeMergedDirectory() error {
	if err := os.Chdir("/"); err != nil {
		return err
	}
	w.mergedRoot, w.mergedDirectory = w.mergedDirectory, ""
	err := w.writeFile(w.mergedRoot)
	w.mergedRoot = ""
	return errors.Join(err, enterDirectory(w.upper, "."))
}

func (w *archiveWriter) isStale(name string) bool {
	absolutePath := path.Join(w.treePath, name)
	return slices.ContainsFunc(stalePatterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, absolutePath) // the pattern is well-formed
		return isMatch
	})
}

func (w *archiveWriter) writeFile(name string) (err error) {
	var status unix.Stat_t
	if err := unix.Lstat(name, &status); err != nil {
		return fmt.Errorf("stat %.200q: %w", name, err)
	}
	fileType, id := status.Mode&unix.S_IFMT, [2]uint64{status.Dev, status.Ino}
	if status.Dev == w.terminalDevice || w.omitsStaleFiles && len(w.subtreePaths) == 0 && w.isStale(name) {
		return nil
	}
	if name == w.mergedDirectory && len(w.subtreePaths) == 0 && fileType == unix.S_IFDIR {
		return w.writeMergedDirectory()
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
	entry := control.ArchiveEntry{
		Path: name, Mode: int(status.Mode), UID: int(status.Uid), GID: int(status.Gid), Size: int(status.Size), IsAllocated: status.Blocks*512 >= status.Size,
		Times: [4]int{int(status.Atim.Sec), int(status.Atim.Nsec), int(status.Mtim.Sec), int(status.Mtim.Nsec)},
	}
	if entry.Attributes, err = readAttributes(name); err != nil {
		return fmt.Errorf("read the attributes of %.200q: %w", name, err)
	}
	if name == w.mergedRoot && len(w.subtreePaths) == 0 {
		entry.Attributes = append(entry.Attributes, opaqueAttribute, "y")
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
	if errors.Is(err, unix.EWOULDBLOCK) { // The walk continues, so that the kernel ends all leases within one lease-break-time.
		w.leaseErr = fmt.Errorf("a program holds a lease on %.200q", entry.Path)
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	var flags uint32
	_ = accessInodeFlags(int(file.Fd()), unix.FS_IOC_GETFLAGS, &flags) // tmpfs may lack them
	entry.Flags, entry.IsPartial = int(flags&tmpfsInodeFlags), entry.Mode&unix.S_IFMT == unix.S_IFDIR
	if err := control.WriteArchiveEntry(w.output, entry); err != nil {
		return err
	}
	if !entry.IsPartial {
		return w.writeExtents(file)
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

func (w *archiveWriter) writeExtents(file *os.File) error {
	for end := int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return binary.Write(w.output, binary.LittleEndian, extent{})
		}
		if err == nil {
			end, err = file.Seek(start, unix.SEEK_HOLE)
		}
		if err := errors.Join(err, binary.Write(w.output, binary.LittleEndian, extent{start, end - start})); err != nil {
			return err
		}
		if _, err := io.CopyN(w.output, io.NewSectionReader(file, start, end-start), end-start); err != nil {
			return err
		}
	}
}

// accessInodeFlags passes exemptionMark, so that the call is not intercepted.
func accessInodeFlags(descriptor int, request uintptr, flags *uint32) error {
	if _, _, errno := unix.Syscall6(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(unsafe.Pointer(flags)), exemptionMark, 0, 0); errno != 0 {
		return os.NewSyscallError("ioctl", errno)
	}
	return nil
}

// attributeBuffer has the kernel's maximum size of a value and of a list of names.
var attributeBuffer [64 << 10]byte

// readAttributes leaves out the labels of the host's security module.
func readAttributes(name string) (attributes []string, err error) {
	size, err := unix.Llistxattr(name, attributeBuffer[:])
	if err != nil {
		return nil, err
	}
	for key := range strings.SplitSeq(string(attributeBuffer[:size]), "\x00") {
		if strings.HasPrefix(key, "user.") || strings.HasPrefix(key, "system.") || key == "security.capability" {
			if size, err = unix.Lgetxattr(name, key, attributeBuffer[:]); err != nil {
				return nil, err
			}
			attributes = append(attributes, key, string(attributeBuffer[:size]))
		}
	}
	return attributes, nil
}
