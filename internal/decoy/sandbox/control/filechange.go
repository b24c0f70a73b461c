package control

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// Values of FileChange.Kind. They are stored.
const (
	// SetNode creates Node if necessary, and gives it the attributes and the size of Entry.
	SetNode = iota + 1
	// WriteData writes Data at Offset, and ClearData makes Size bytes from there a hole.
	WriteData
	ClearData
	// SetChild makes Name in the directory Node refer to Child, or removes it if that is 0.
	SetChild
	// ForgetNode frees a Node to which no directory refers.
	ForgetNode
	// SetTemplate names the directory, relative to the root, below whose files those of TemplateNode lie.
	SetTemplate
	// Commit ends a snapshot or a record. Data is the header of its slot, and replaces the previous one.
	Commit
	// DropStaleFiles removes the files that describe running programs.
	DropStaleFiles
	// CopySharedBlocks is WriteData for Size blocks, from the index Child, of the table with the digest Data. A guest never gets it.
	CopySharedBlocks
)

// BlockSize is the unit in which files are compared.
const BlockSize = 4 << 10

var zeroBlock [BlockSize]byte

// IsZeroBlock reports whether block, of at most BlockSize bytes, is stored as a hole.
func IsZeroBlock(block []byte) bool { return bytes.Equal(block, zeroBlock[:len(block)]) }

// The roots of the upper layer, of /dev and of /run. A template's nodes begin with TemplateNode.
const (
	UpperNode = iota + 1
	DeviceNode
	RunNode
	TemplateNode = 1 << 40
)

// maxFileChangeSize exceeds the size of a header, and that of the extended attributes which a visit's quota admits for one file.
const maxFileChangeSize = 80 << 20

// FileChange is an operation of a snapshot or a record. It is stored. It names files by the number of their
// node instead of a path, so that a rename costs no data, and a restore resolves no path of the sender's.
//
// Each sets an absolute value, so a series can be applied again to a state that already has a prefix of it.
type FileChange struct {
	Kind        int
	Node, Child uint64
	Name        string
	Offset      int
	Size        int
	Data        []byte
	// Entry has neither Path nor IsPartial.
	Entry ArchiveEntry
}

func (c *FileChange) listFields() []any {
	switch c.Kind {
	case SetNode:
		return append([]any{&c.Node}, c.Entry.listFields()...)
	case WriteData:
		return []any{&c.Node, &c.Offset, &c.Data}
	case ClearData:
		return []any{&c.Node, &c.Offset, &c.Size}
	case CopySharedBlocks:
		return []any{&c.Node, &c.Offset, &c.Size, &c.Child, &c.Data}
	case SetChild:
		return []any{&c.Node, &c.Name, &c.Child}
	case ForgetNode:
		return []any{&c.Node}
	case SetTemplate:
		return []any{&c.Name}
	case Commit:
		return []any{&c.Data}
	}
	return nil
}

// AppendFileChange is the inverse of FileChangeReader.ReadChange.
func AppendFileChange(output []byte, change FileChange) []byte {
	start := len(output)
	output = appendFields(appendFields(append(output, 0, 0, 0, 0), &change.Kind), change.listFields()...)
	binary.LittleEndian.PutUint32(output[start:], uint32(len(output)-start-4))
	return output
}

// FileChangeReader reads an untrusted Input.
type FileChangeReader struct {
	Input  io.Reader
	buffer []byte
}

// ReadChange returns io.EOF only between two changes. The result's Data is valid until the next call.
func (r *FileChangeReader) ReadChange() (change FileChange, _ error) {
	var prefix [4]byte
	if _, err := io.ReadFull(r.Input, prefix[:]); err != nil {
		return change, err
	}
	size := int(binary.LittleEndian.Uint32(prefix[:]))
	if size > maxFileChangeSize {
		return change, fmt.Errorf("a file change has %d bytes, expected at most %d", size, maxFileChangeSize)
	}
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	if _, err := io.ReadFull(r.Input, r.buffer); err == io.EOF {
		return change, io.ErrUnexpectedEOF
	} else if err != nil {
		return change, err
	}
	d := decoder{packet: r.buffer}
	d.readFields(&change.Kind)
	d.readFields(change.listFields()...)
	if change.Kind < SetNode || change.Kind > CopySharedBlocks {
		return change, fmt.Errorf("a file change has the unknown kind %d", change.Kind)
	}
	return change, d.err
}
