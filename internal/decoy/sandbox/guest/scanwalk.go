package guest

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// maxOpenDepth is the depth from which a directory is closed while its subdirectories are scanned.
const maxOpenDepth = 64

// errMoved reports that a program has renamed or removed a file between two calls of the scan.
var errMoved = errors.New("a file has moved during the scan")

// openDirectory is the parent of the entry that is being scanned.
type openDirectory struct {
	descriptor int
	key        inodeKey
	name       string
	// depth is 0 for the parent of a root.
	depth int
}

func getInodeKey(status *unix.Stat_t) inodeKey { return inodeKey{status.Dev, status.Ino} }

func (s *scanner) scanRoot(root scanRoot) error {
	s.tree = root.id
	scanned, err := s.scanEntry(&openDirectory{descriptor: root.parent}, root.name)
	if s.roots = append(s.roots, scanned); errors.Is(err, errMoved) {
		s.needsPass = true
		return nil
	}
	return err
}

// isOmitted holds for terminals, for renamed device nodes, which a restore cannot create, and for PostgreSQL's shared memory.
func (s *scanner) isOmitted(parent *openDirectory, name string, status *unix.Stat_t) bool {
	isInDevices := s.tree == control.DeviceNode && parent.depth == 1
	if status.Mode&unix.S_IFMT == unix.S_IFCHR && status.Rdev != 0 { // 0 is a whiteout
		return !isInDevices || !isInitialDevice(name, status.Rdev)
	}
	return isInDevices && "/dev/"+name == control.TerminalDirectory ||
		s.tree == control.DeviceNode && parent.depth == 2 && status.Mode&unix.S_IFMT == unix.S_IFREG && strings.HasPrefix(name, "PostgreSQL.")
}

// scanEntry returns nil for an entry that is omitted.
func (s *scanner) scanEntry(parent *openDirectory, name string) (*node, error) {
	if err := s.getScanError(); err != nil {
		return nil, err
	}
	var status unix.Stat_t
	if err := unix.Fstatat(parent.descriptor, name, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return nil, s.convertError(err, "stat", name)
	}
	if s.isOmitted(parent, name, &status) {
		return nil, nil
	}
	known, fileType := s.nodes[getInodeKey(&status)], status.Mode&unix.S_IFMT
	if known == nil || known.fileType != fileType {
		known = &node{id: s.tree, inode: status.Ino, fileType: fileType}
		if parent.depth > 0 {
			known.id, s.nextID = s.nextID, s.nextID+1
		}
		s.nodes[getInodeKey(&status)] = known
	}
	changeTime := s.roundTime(status.Ctim)
	isChanged := changeTime != known.changeTime || known.isRecent || s.isNewInSnapshot(known)
	// Even with an exact clock, a link or an unlink can repeat the change time of its directory. A rename cannot.
	isRecent := (s.ClockTick != 0 || fileType == unix.S_IFDIR) && changeTime >= s.tickTime && changeTime <= time.Now().UnixNano() // The clock may have been set back.
	if fileType == unix.S_IFDIR || s.needsInstant {
		s.needsPass, s.needsTick = s.needsPass || changeTime != known.changeTime, s.needsTick || isRecent && s.ClockTick != 0
	}
	var err error
	switch {
	case fileType == unix.S_IFDIR:
		err = s.scanDirectory(parent, name, &status, known, isChanged)
	case fileType == unix.S_IFREG && (isChanged || s.ReadsAllFiles || s.mayBeMapped(known) || known.uploaderPID != 0):
		err = s.scanFile(parent, name, &status, known)
	case isChanged:
		err = s.scanSpecialFile(parent, name, &status, known)
	}
	if err != nil {
		s.hasRemovals = true // No directory may refer to known.
		return nil, err
	}
	if known.changeTime, known.isRecent, known.scanNumber = changeTime, isRecent, s.scanNumber; s.snapshot != nil {
		known.snapshotNumber = s.scanNumber
	}
	return known, nil
}

func (s *scanner) readTickTime() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // The clock exists.
	return s.roundTime(now)
}

func (s *scanner) roundTime(value unix.Timespec) int64 {
	return value.Nano() - value.Nano()%int64(max(s.ClockTick, 1))
}

// convertError takes the error of a call that precedes any change of a node.
func (s *scanner) convertError(err error, operation, name string) error {
	if slices.Contains([]error{unix.ENOENT, unix.ENOTDIR, unix.ELOOP, unix.ENXIO, unix.EINVAL}, err) {
		return errMoved
	}
	return fmt.Errorf("%s %.200q: %w", operation, name, err)
}

// openEntry returns the descriptor of the directory or regular file that has key.
func (s *scanner) openEntry(parent int, name string, key inodeKey) (int, error) {
	descriptor, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK|unix.O_NOFOLLOW|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, s.convertError(err, "open", name)
	}
	var status unix.Stat_t
	if unix.Fstat(descriptor, &status) != nil || getInodeKey(&status) != key {
		unix.Close(descriptor)
		return -1, errMoved
	}
	return descriptor, nil
}

func (s *scanner) scanDirectory(parent *openDirectory, name string, status *unix.Stat_t, known *node, isChanged bool) (err error) {
	if !isChanged && (len(known.names) == 0 || s.canSkipFiles() && !s.mayHaveChanged(known)) {
		return nil
	}
	directory := openDirectory{key: getInodeKey(status), name: name, depth: parent.depth + 1}
	if directory.descriptor, err = s.openEntry(parent.descriptor, name, directory.key); err != nil {
		return err
	}
	defer func() { unix.Close(directory.descriptor) }()
	if isChanged {
		known.changeTime = 0 // Its children may not be completed.
		if err := s.readDirectory(directory.descriptor, status, known); err != nil {
			return err
		}
	}
	if parent.depth < maxOpenDepth {
		return s.scanChildren(&directory, known, isChanged)
	}
	unix.Close(parent.descriptor)
	parent.descriptor = -1
	if err = s.scanChildren(&directory, known, isChanged); err == nil {
		parent.descriptor, err = s.openEntry(directory.descriptor, "..", parent.key)
	}
	return err
}

// readDirectory updates the attributes and the names of known.
func (s *scanner) readDirectory(descriptor int, status *unix.Stat_t, known *node) error {
	entry, err := describeOpenFile(descriptor, status)
	if err != nil {
		return s.convertError(err, "describe", "a directory")
	}
	var names []string
	for size := 1; size > 0; {
		if size, err = unix.Getdents(descriptor, attributeBuffer[:]); err != nil {
			return s.convertError(err, "list", "a directory")
		}
		_, _, names = unix.ParseDirent(attributeBuffer[:size], -1, names)
	}
	slices.Reverse(names) // tmpfs lists the newest first
	s.emitEntry(known, entry)
	if known.children == nil {
		known.children = map[string]*node{}
	}
	if !slices.Equal(names, known.names) {
		isListed := make(map[string]bool, len(names))
		for _, name := range names {
			isListed[name] = true
		}
		for name := range known.children {
			if !isListed[name] {
				s.setChild(known, name, nil)
			}
		}
	}
	known.names = names
	return nil
}

func (s *scanner) scanChildren(directory *openDirectory, known *node, isChanged bool) error {
	// A later pass only has to confirm the directories.
	isConfirming := known.scanNumber == s.scanNumber && !s.needsInstant
	for _, name := range known.names {
		if child := known.children[name]; !isChanged && child != nil {
			if s.canSkipFiles() && !s.mayHaveChanged(child) || s.watch == nil && isConfirming && child.fileType != unix.S_IFDIR {
				continue
			}
		}
		switch child, err := s.scanEntry(directory, name); {
		case err == nil:
			s.setChild(known, name, child)
		case errors.Is(err, unix.EWOULDBLOCK): // The walk continues, so that the kernel ends all leases within one lease-break-time.
			s.leaseErr = fmt.Errorf("a program holds a lease on %.200q", name)
		case errors.Is(err, errMoved) && directory.descriptor >= 0:
			if s.needsPass = true; s.watch != nil { // The file that has moved may be far below this directory.
				s.watch.writers[known.inode] = severalWriters
			}
			s.setChild(known, name, nil)
		default:
			return err
		}
	}
	return nil
}

// setChild removes name if child is nil.
func (s *scanner) setChild(directory *node, name string, child *node) {
	previous := directory.children[name]
	change := control.FileChange{Kind: control.SetChild, Node: directory.id, Name: name}
	if child != nil {
		change.Child = child.id
	}
	if s.emitChange(change, previous != child, directory); previous == child {
		return
	}
	s.needsPass, s.hasRemovals = true, s.hasRemovals || previous != nil
	if directory.children[name] = child; child == nil {
		delete(directory.children, name)
	}
}

func (s *scanner) scanSpecialFile(parent *openDirectory, name string, status *unix.Stat_t, known *node) error {
	entry := describeStatus(status)
	err := unix.Fchdir(parent.descriptor)
	if err == nil {
		entry.Attributes, err = readAttributes(name)
	}
	if err == nil && known.fileType == unix.S_IFLNK {
		var size int
		size, err = unix.Readlinkat(parent.descriptor, name, attributeBuffer[:])
		entry.Target = string(attributeBuffer[:max(size, 0)])
	}
	if err != nil {
		return s.convertError(err, "describe", name)
	}
	// A rename would have changed the time of the file that these calls were meant for.
	var final unix.Stat_t
	if unix.Fstatat(parent.descriptor, name, &final, unix.AT_SYMLINK_NOFOLLOW) != nil || getInodeKey(&final) != getInodeKey(status) {
		return errMoved
	}
	s.emitEntry(known, entry)
	return nil
}

// emitEntry does not count a read as a change.
func (s *scanner) emitEntry(known *node, entry control.ArchiveEntry) {
	change := control.FileChange{Kind: control.SetNode, Node: known.id, Entry: entry}
	compared := change
	compared.Entry.Times[0], compared.Entry.Times[1] = 0, 0
	s.encoded = control.AppendFileChange(s.encoded[:0], compared)
	hash := maphash.Bytes(s.seed, s.encoded)
	s.emitChange(change, hash != known.entryHash, known)
	known.entryHash = hash
}
