package vfs

import (
	"cmp"
	"encoding"
	"fmt"
	"os"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/statedelta"
)

// Apply makes the change of another connection. It must be called inside RunUnrecorded.
func (f *FileSystem) Apply(operation statedelta.Operation) error {
	// The other connection has reported its own writes.
	defer f.SuspendReports()()
	path := text.New(operation.Path)
	switch operation.Kind {
	case statedelta.Create:
		node, err := f.Create(nil, path, operation.Mode)
		if err == nil {
			f.setAttributes(node, operation.Attributes)
		}
		return err
	case statedelta.Rename:
		return f.Rename(nil, text.New(operation.Source), path)
	case statedelta.Remove, statedelta.SetAttributes:
		node, err := f.Lstat(nil, operation.Path)
		if err != nil {
			return err
		} else if operation.Kind == statedelta.Remove {
			return f.Remove(node)
		}
		f.setAttributes(node, operation.Attributes)
		if node.content != nil && node.content.summary != nil && node.Size > statedelta.InlineSizeLimit {
			node.content.summary.checksum = operation.Checksum
		}
		return nil
	}
	file, err := f.openRegular(operation.Path, os.O_WRONLY)
	if err != nil {
		return err
	}
	return file.applyToContent(operation)
}

func (f *FileSystem) openRegular(path string, flags int) (*File, error) {
	file, err := f.Open(nil, text.New(path), flags, 0)
	if err == nil && !file.Node.HasType(TypeRegular) {
		return nil, syscall.EINVAL
	}
	return file, err
}

func (f *FileSystem) setAttributes(node *Node, attributes statedelta.Attributes) {
	node.Mode, node.UID, node.GID = node.Mode&TypeMask|attributes.Mode&0o7777, int(attributes.UID), int(attributes.GID)
	node.AccessTime, node.ModTime = cmp.Or(attributes.AccessTime, node.AccessTime), cmp.Or(attributes.ModTime, node.ModTime)
}

func (f *File) applyToContent(operation statedelta.Operation) error {
	node := f.Node
	switch operation.Kind {
	case statedelta.Write:
		return f.WriteAt(operation.Offset, text.Borrow(operation.Data))
	case statedelta.Truncate:
		return f.Truncate(operation.Length)
	case statedelta.Replace:
		return cmp.Or(f.Truncate(0), f.WriteAt(0, text.Borrow(operation.Data)))
	case statedelta.WritePayload:
		node.content.dropChunks(&f.fileSystem.quota, operation.Offset)
		node.content.summary = nil
		f.setSize(max(node.Size, operation.Offset+operation.Length))
		return nil
	case statedelta.CopyRange:
		source, err := f.fileSystem.openRegular(operation.Source, os.O_RDONLY)
		if err != nil {
			return err
		} else if source.Node.content == nil || operation.Length != source.Node.Size || operation.Offset != 0 || node.Size != 0 {
			return syscall.EINVAL // An emulator copies only whole files.
		}
		f.CopyLargeFile(source)
		return nil
	case statedelta.Summarize:
		node.content.summary = NewSummary()
		node.content.summary.Size, node.content.summary.LineCount = node.Size, operation.LineCount
		return node.content.summary.Digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(operation.Data)
	}
	return syscall.EINVAL
}

// MatchExpectedFile takes the times and the volatile content of expected, and returns how the
// file then differs. It must be called inside RunUnrecorded.
func (f *FileSystem) MatchExpectedFile(expected statedelta.ExpectedFile) (difference string) {
	node, err := f.Lstat(nil, expected.Path)
	switch {
	case expected.IsRemoved && err == nil:
		return fmt.Sprintf("%q exists, expected its removal", expected.Path)
	case expected.IsRemoved:
		return ""
	case err == nil && expected.Content != nil:
		err = f.Apply(statedelta.Operation{Kind: statedelta.Replace, Path: expected.Path, Data: expected.Content})
	}
	if err != nil {
		return fmt.Sprintf("%q: %v", expected.Path, err)
	}
	node.AccessTime, node.ModTime = cmp.Or(expected.AccessTime, node.AccessTime), cmp.Or(expected.ModTime, node.ModTime)
	actual := node.getAttributes()
	actual.Size = node.Size
	return expected.Compare(actual, func() (uint32, bool) { return actual.Checksum, actual.Comparison == statedelta.CompareChecksum })
}
