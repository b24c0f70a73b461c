// Package vfs is the in-memory file system of one emulated session: a
// copy-on-write view of the tree that was recorded from the full machine.
package vfs

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/decoy/emulator/shell/text"
)

// File types and special bits of Node.Mode, as in stat(2).
const (
	TypeMask      = 0o170000
	TypeSocket    = 0o140000
	TypeSymlink   = 0o120000
	TypeRegular   = 0o100000
	TypeBlock     = 0o060000
	TypeDirectory = 0o040000
	TypeCharacter = 0o020000
	TypeFIFO      = 0o010000
	SetUID        = 0o4000
	SetGID        = 0o2000
	Sticky        = 0o1000
)

// TypeLetters holds the letter that ls prints for each value of Mode >> 12.
const TypeLetters = "?pc?d?b?-?l?s???"

const (
	pageSize      = 4096
	blocksPerPage = pageSize / 512
	// tmpfsEntrySize is what each entry adds to the size of a tmpfs directory.
	tmpfsEntrySize = 20
)

// Node is a file and its one directory entry.
type Node struct {
	Name       text.Text
	Mode       uint32
	UID, GID   int
	LinkCount  int
	Size       int64
	BlockCount int64
	// The times are zero for a recorded file whose times differ between slots.
	AccessTime, ModTime time.Time
	// HasRelativeTimes is true for a recorded file whose times count from the boot.
	HasRelativeTimes bool
	// Target is the target of a symbolic link.
	Target string
	// IsReadOnly is true on a file system that is mounted read-only.
	IsReadOnly bool
	// IsListed is true for a directory whose entries are all known.
	IsListed bool
	// UnknownName, if not empty, is an entry that only the full machine has or knows.
	UnknownName string
	// HasUnknownOrder is true once a rename has replaced an entry, whose position then depends on the kernel.
	HasUnknownOrder bool

	parent *Node
	// bootSeconds is the Unix time of the session's boot.
	bootSeconds int64
	// recorded is the shared node that this one was copied from, if any.
	recorded *Node
	// children overrides recorded.children. A nil value is a removed entry.
	children map[string]*Node
	// sequence orders a directory's entries by their creation.
	sequence  int
	isRemoved bool
	// hasExplicitMode is as in statedelta.Attributes.
	hasExplicitMode bool
	// content is nil until a recorded file is opened.
	content *content
}

// AddRecorded adds child to a recorded tree, in the order of readdir(3).
func (n *Node) AddRecorded(child *Node) {
	child.sequence = -len(n.children)
	if replaced := n.children[child.Name.Data]; replaced != nil {
		child.sequence = replaced.sequence
	}
	n.setChild(child.Name.Data, child)
}

func (n *Node) setChild(name string, child *Node) {
	if n.children == nil {
		n.children = map[string]*Node{}
	}
	n.children[name] = child
}

// copyRecorded returns a session's private copy of a recorded node.
func (n *Node) copyRecorded(parent *Node, bootSeconds int64) *Node {
	private := *n
	private.parent, private.recorded, private.children, private.bootSeconds = parent, n, nil, bootSeconds
	if n.HasRelativeTimes {
		private.ModTime = time.Unix(bootSeconds+n.ModTime.Unix(), 0)
		private.AccessTime = private.ModTime
	}
	return &private
}

func (n *Node) findChild(name string) *Node {
	child, isPrivate := n.children[name]
	if !isPrivate && n.recorded != nil && n.recorded.children[name] != nil {
		child = n.recorded.children[name].copyRecorded(n, n.bootSeconds)
		n.setChild(child.Name.Data, child)
	}
	return child
}

// listChildren returns the entries in the order of tmpfs: newest first.
func (n *Node) listChildren() []*Node {
	if n.recorded != nil {
		for name := range n.recorded.children {
			n.findChild(name)
		}
	}
	var children []*Node
	for _, child := range n.children {
		if child != nil {
			children = append(children, child)
		}
	}
	slices.SortFunc(children, func(a, b *Node) int { return cmp.Compare(b.sequence, a.sequence) })
	return children
}

// recordAccess updates the access time as the relatime mount option does. A slot
// keeps that of its image's regular files, and of the directories that are only in its image.
func (n *Node) recordAccess(now time.Time) {
	isImageFile := n.recorded != nil && n.HasType(TypeRegular) && (n.HasRelativeTimes || n.ModTime.Equal(n.recorded.ModTime))
	isImageDirectory := n.recorded != nil && n.IsDirectory() && !n.IsOnTmpfs()
	if !n.IsReadOnly && !isImageFile && !isImageDirectory && !n.AccessTime.After(n.ModTime) {
		n.AccessTime = now
	}
}

// HasType reports whether the node's type is fileType.
func (n *Node) HasType(fileType uint32) bool { return n.Mode&TypeMask == fileType }

// IsDirectory reports whether the node is a directory.
func (n *Node) IsDirectory() bool { return n.HasType(TypeDirectory) }

// IsRecorded reports whether the file and its contents predate the session.
func (n *Node) IsRecorded() bool { return n.content == nil }

// HasVolatileSize reports whether the machine's own programs write the file, as
// a login does to wtmp and utmp.
func (n *Node) HasVolatileSize() bool {
	if !n.HasType(TypeRegular) || !n.IsRecorded() {
		return false
	}
	path := n.GetPath().Data
	return strings.HasPrefix(path, "/var/log/") || strings.HasPrefix(path, "/run/")
}

// IsRemoved reports whether the node has been unlinked.
func (n *Node) IsRemoved() bool { return n.isRemoved }

// GetParent returns the node of "..".
func (n *Node) GetParent() *Node { return cmp.Or(n.parent, n) }

// Contains reports whether other is n or is below it.
func (n *Node) Contains(other *Node) bool {
	for other != nil && other != n {
		other = other.parent
	}
	return other != nil
}

// GetPath returns the absolute path without symbolic links. One that is too long
// to be resolved loses its first components.
func (n *Node) GetPath() text.Text {
	var names []text.Text
	for size := 0; n.parent != nil && size <= PathSizeLimit; n = n.parent {
		names, size = append(names, n.Name), size+n.Name.Len()+1
	}
	slices.Reverse(names)
	return text.Format("/%s", text.Join(names, "/"))
}

// FormatMode returns the first column of ls -l.
func (n *Node) FormatMode() string {
	letters := []byte(string(TypeLetters[n.Mode&TypeMask>>12]) + "rwxrwxrwx")
	for bit := range 9 {
		if n.Mode&(1<<bit) == 0 {
			letters[9-bit] = '-'
		}
	}
	for index, special := range []uint32{SetUID, SetGID, Sticky} {
		switch letter := &letters[3+3*index]; {
		case n.Mode&special == 0:
		case *letter == 'x':
			*letter = "sst"[index]
		default:
			*letter = "SST"[index]
		}
	}
	return string(letters)
}

// SplitPath returns the last component of path and the text before it.
func SplitPath(path text.Text) (directory, name text.Text) {
	trimmed := path.TrimRight("/")
	if trimmed.Data == "" {
		return path, text.New(".")
	}
	start := strings.LastIndexByte(trimmed.Data, '/') + 1
	return trimmed.Slice(0, start), trimmed.SliceFrom(start)
}

// JoinPath returns the path of name in directory.
func JoinPath(directory, name text.Text) text.Text {
	return text.Join([]text.Text{directory.TrimRight("/"), name}, "/")
}

// DescribeError returns the text of strerror(3) for an error of this package.
func DescribeError(err error) string {
	message := err.Error()
	return strings.ToUpper(message[:1]) + message[1:]
}
