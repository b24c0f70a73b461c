package vfs

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/undo"
)

// Permissions for CheckAccess.
const (
	Read    = 4
	Write   = 2
	Execute = 1
)

// Umask is the file mode creation mask of every process.
const Umask = 0o022

// PathSizeLimit is the length of the longest path that can be resolved.
const PathSizeLimit = 4095

const (
	nameSizeLimit     = 255
	symlinkDepthLimit = 8
)

// Environment is what a FileSystem needs from its session.
type Environment interface {
	// ReadRecorded returns the current contents of the recorded file at path.
	ReadRecorded(path string) (content text.Text, ok bool)
	// MarkUnsupported reports a result that may differ from the full machine's.
	MarkUnsupported()
	// MarkDiskFull is MarkUnsupported for a change that exceeds the quota of the log.
	MarkDiskFull()
	// MarkPersistent reports a change to the file system.
	MarkPersistent()
}

// FileSystem is not safe for concurrent use. Its errors are syscall.Errno values.
type FileSystem struct {
	// ReplayLag is how much earlier the latest input first ran.
	ReplayLag time.Duration
	Root      *Node
	// UID and GID are the credentials of all operations.
	UID, GID int
	// AllowsCopyUp permits a change in the lower layer of an overlay, although the attributes of its directories are then inexact.
	AllowsCopyUp bool

	environment Environment
	changes     *undo.Log
	quota       quota
	log         changeLog
	reportUsage reportUsage
	counters
}

type counters struct {
	lastSequence int
	createdCount int
	usedBlocks   int64
	writtenFiles []writtenFile
}

// New returns a private view of the tree at recordedRoot, which logs its changes.
func New(recordedRoot *Node, bootTime time.Time, environment Environment, changes *undo.Log) *FileSystem {
	return &FileSystem{Root: recordedRoot.copyRecorded(nil, bootTime.Unix()), environment: environment, changes: changes, log: changeLog{remainingBytes: math.MaxInt64}}
}

// saveNode must precede each change of node or of its contents.
func (f *FileSystem) saveNode(node *Node) {
	f.changes.SaveOnce(f, func() func() {
		previous, size := f.counters, f.quota.size
		return func() {
			f.counters = previous
			f.quota.resize(size)
		}
	})
	if node.IsDirectory() && node.children == nil {
		node.children = map[string]*Node{} // the saved value must share the entries
	}
	undo.SaveValue(f.changes, node)
	if stored := node.content; stored != nil {
		f.changes.SaveOnce(stored, func() func() {
			previous := content{chunks: stored.chunks, summary: stored.summary.clone(), isInexact: stored.isInexact}
			return func() { *stored = previous }
		})
	}
}

// Close returns the session's memory to the shared quota.
func (f *FileSystem) Close() { f.quota.resize(0) }

// GetUsedKiB returns the disk space that the session's changes take.
func (f *FileSystem) GetUsedKiB() int64 { return f.usedBlocks / 2 }

// CheckAccess is access(2).
func (f *FileSystem) CheckAccess(node *Node, permissions uint32) error {
	granted := node.Mode
	switch {
	case permissions&Write != 0 && node.IsReadOnly:
		return syscall.EROFS
	case f.UID == 0 && (node.IsDirectory() || node.Mode&0o111 != 0):
		granted = Read | Write | Execute
	case f.UID == 0:
		granted = Read | Write
	case f.UID == node.UID:
		granted >>= 6
	case f.GID == node.GID:
		granted >>= 3
	}
	if granted&permissions != permissions {
		return syscall.EACCES
	}
	return nil
}

// Stat resolves path from directory and follows a final symbolic link.
func (f *FileSystem) Stat(directory *Node, path string) (*Node, error) {
	return f.resolvePath(directory, path, true, 0)
}

// Lstat is like Stat but does not follow a final symbolic link.
func (f *FileSystem) Lstat(directory *Node, path string) (*Node, error) {
	return f.resolvePath(directory, path, false, 0)
}

func (f *FileSystem) resolvePath(node *Node, path string, followsLast bool, depth int) (*Node, error) {
	switch {
	case path == "":
		return nil, syscall.ENOENT
	case len(path) > PathSizeLimit:
		return nil, syscall.ENAMETOOLONG
	case depth > symlinkDepthLimit:
		return nil, syscall.ELOOP
	case path[0] == '/':
		node = f.Root
	}
	for path != "" {
		name, rest, hasSlash := strings.Cut(path, "/")
		if path = rest; name == "" {
			continue
		}
		child, err := f.lookUp(node, name)
		if err == nil && child.HasType(TypeSymlink) && (hasSlash || followsLast) {
			child, err = f.resolvePath(node, child.Target, true, depth+1)
		}
		if err != nil {
			return nil, err
		}
		if node = child; hasSlash && !node.IsDirectory() {
			return nil, syscall.ENOTDIR
		}
	}
	return node, nil
}

func (f *FileSystem) lookUp(directory *Node, name string) (*Node, error) {
	switch err := f.CheckAccess(directory, Execute); {
	case err != nil:
		return nil, err
	case len(name) > nameSizeLimit:
		return nil, syscall.ENAMETOOLONG
	case name == ".":
		return directory, nil
	case name == "..":
		return directory.GetParent(), nil
	case name == directory.UnknownName:
		f.environment.MarkUnsupported()
	}
	if child := directory.findChild(name); child != nil {
		return child, nil
	}
	if !directory.IsListed {
		f.environment.MarkUnsupported()
	}
	return nil, syscall.ENOENT
}

// ReadDirectory returns the entries of directory, without "." and "..".
func (f *FileSystem) ReadDirectory(directory *Node) ([]*Node, error) {
	if !directory.IsDirectory() {
		return nil, syscall.ENOTDIR
	}
	if err := f.CheckAccess(directory, Read); err != nil {
		return nil, err
	}
	if !directory.IsListed || directory.UnknownName != "" {
		f.environment.MarkUnsupported()
	}
	directory.recordAccess(f.GetTime())
	return directory.listChildren(), nil
}

// SetMode is chmod(2).
func (f *FileSystem) SetMode(node *Node, mode uint32) error {
	switch {
	case node.IsReadOnly:
		return syscall.EROFS
	case f.UID != 0 && f.UID != node.UID:
		return syscall.EPERM
	}
	f.saveNode(node)
	f.markChanged(node)
	node.Mode, node.hasExplicitMode = node.Mode&TypeMask|mode&0o7777, true
	f.reportChange(node)
	return nil
}

// SetTimes is utimes(2).
func (f *FileSystem) SetTimes(node *Node, accessTime, modTime time.Time) error {
	if err := f.CheckAccess(node, Write); err != nil && (f.UID != node.UID || node.IsReadOnly) {
		return err
	}
	const lastUnixTime = 1<<33 - 1 // A delta's nanoseconds fit in 64 bits.
	if min(accessTime.Unix(), modTime.Unix()) < 0 || max(accessTime.Unix(), modTime.Unix()) > lastUnixTime {
		f.environment.MarkUnsupported()
		return syscall.EINVAL
	}
	f.saveNode(node)
	f.markChanged(node)
	node.AccessTime, node.ModTime = accessTime, modTime
	f.reportChange(node)
	return nil
}

// systemPath matches the files that the kernel, the shell or a program
// interprets. The emulator cannot predict the effect of changing one.
var systemPath = regexp.MustCompile(`^/(etc|usr|proc|sys|s?bin|lib\w*|var/spool|run/utmp)(/|$)|^/(root|home/[^/]+)/\.(bashrc|bash_(profile|log\w+)|profile|inputrc|hushlogin)$`)

// isInLowerLayer reports whether a change of node would copy the directories above it to an overlay's
// upper layer, which changes their attributes.
func (f *FileSystem) isInLowerLayer(node *Node) bool {
	return f.Root.isMerged() && (!node.GetParent().IsOnTmpfs() || node.IsDirectory() && !node.IsOnTmpfs())
}

// CanKeepFlags reports whether FS_IOC_SETFLAGS with the present flags of node succeeds, and changes only its change time.
func (f *FileSystem) CanKeepFlags(node *Node) bool {
	path := node.GetPath().Data + "/"
	isOnDisk := !slices.ContainsFunc([]string{"/dev/", "/proc/", "/run/", "/sys/"}, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
	return isOnDisk && (node.IsDirectory() || node.HasType(TypeRegular)) && !node.IsReadOnly && (f.UID == 0 || f.UID == node.UID) &&
		!f.isInLowerLayer(node) && !systemPath.MatchString(node.GetPath().Data)
}

func (f *FileSystem) reportChange(node *Node) {
	f.environment.MarkPersistent()
	if f.isInLowerLayer(node) && !f.AllowsCopyUp || systemPath.MatchString(node.GetPath().Data) {
		f.environment.MarkUnsupported()
	}
}

// GetTime returns the time that a changed file gets.
func (f *FileSystem) GetTime() time.Time { return time.Now().Add(-f.ReplayLag) }
