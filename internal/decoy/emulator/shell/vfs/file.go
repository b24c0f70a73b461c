package vfs

import (
	"errors"
	"os"
	"strings"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/statedelta"
)

const (
	fileSizeLimit = 1 << 30
	readSize      = 64 << 10
)

// File is an open file description.
type File struct {
	Node *Node
	// RetainsWrites omits the copy of written data. Its buffer must then be little larger than it is.
	RetainsWrites bool

	fileSystem *FileSystem
	flags      int
	offset     int64
	// sizeLimit is that of the mount. All files of the session count toward it.
	sizeLimit int64
	// snapshot holds what a recorded file contained when it was opened.
	snapshot text.Text
}

// Open is open(2), with the flags of package os. It applies Umask to mode.
func (f *FileSystem) Open(start *Node, path text.Text, flags int, mode uint32) (*File, error) {
	file := &File{fileSystem: f, flags: flags}
	var err error
	file.Node, err = f.Stat(start, path.Data)
	if flags&os.O_CREATE != 0 && (errors.Is(err, syscall.ENOENT) || flags&os.O_EXCL != 0 || strings.HasSuffix(path.Data, "/")) {
		file.Node, err = f.Create(start, path, TypeRegular|mode&0o7777&^Umask)
	} else if err == nil {
		err = file.openExisting()
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f *File) getPermissions() uint32 {
	return [...]uint32{os.O_RDONLY: Read, os.O_WRONLY: Write, os.O_RDWR: Read | Write}[f.flags&syscall.O_ACCMODE]
}

func (f *File) openExisting() error {
	node, isWritable := f.Node, f.getPermissions()&Write != 0
	if isWritable && node.IsDirectory() {
		return syscall.EISDIR
	}
	if err := f.fileSystem.CheckAccess(node, f.getPermissions()); err != nil || node.IsDirectory() {
		return err
	}
	if node.content == nil {
		var isKnown bool
		if f.snapshot, isKnown = f.fileSystem.environment.ReadRecorded(node.GetPath().Data); !isKnown {
			f.fileSystem.environment.MarkUnsupported()
		}
	}
	if !isWritable || !node.HasType(TypeRegular) {
		return nil
	}
	f.fileSystem.saveNode(node)
	f.fileSystem.reportChange(node)
	f.refuseSetID()
	if node.content == nil {
		node.content, node.Size = &content{}, 0
		modTime := node.ModTime
		f.appendData(f.snapshot.Clone())
		node.ModTime = modTime
	}
	if f.flags&os.O_TRUNC != 0 {
		return f.Truncate(0)
	}
	return nil
}

// refuseSetID precedes a change of the content, which clears those bits depending on capabilities.
func (f *File) refuseSetID() {
	if f.Node.Mode&(SetUID|SetGID) != 0 {
		f.fileSystem.environment.MarkUnsupported()
	}
}

// ReadAt returns up to size bytes from offset, and nothing at the end of the
// file. Bytes that are no longer stored are unsupported.
func (f *File) ReadAt(offset int64, size int) (text.Text, error) {
	stored := f.Node.content
	switch f.Node.recordAccess(f.fileSystem.GetTime()); {
	case f.Node.IsDirectory():
		return text.Text{}, syscall.EISDIR
	case f.getPermissions()&Read == 0:
		return text.Text{}, syscall.EBADF
	case offset < 0:
		return text.Text{}, syscall.EINVAL
	case stored == nil:
		start := int(min(offset, int64(f.snapshot.Len())))
		return f.snapshot.Slice(start, min(start+size, f.snapshot.Len())), nil
	case offset >= f.Node.Size:
		return text.Text{}, nil
	case offset >= stored.getStoredSize():
		f.fileSystem.environment.MarkUnsupported()
		return text.Text{}, syscall.EIO
	case min(offset+int64(size), f.Node.Size) > stored.getStoredSize(): // The real read is not short.
		f.fileSystem.environment.MarkUnsupported()
	}
	return stored.readRange(offset, offset+int64(size)), nil
}

// Read returns the next bytes. It ends where a write ended, so no field is split.
func (f *File) Read() (text.Text, error) {
	size := max(readSize, f.snapshot.Len())
	if stored := f.Node.content; stored != nil {
		if index := stored.findChunk(f.offset + readSize - 1); index < len(stored.chunks) {
			size = int(stored.chunks[index].getEnd() - f.offset)
		} else if remainingSize := stored.getStoredSize() - f.offset; remainingSize > 0 {
			size = int(remainingSize)
		}
	}
	data, err := f.ReadAt(f.offset, size)
	f.offset += int64(data.Len())
	return data, err
}

// Write is write(2).
func (f *File) Write(data text.Text) error {
	err := f.WriteAt(f.offset, data)
	f.offset += int64(data.Len())
	return err
}

// WriteAt is pwrite(2).
func (f *File) WriteAt(offset int64, data text.Text) error {
	node := f.Node
	if f.flags&os.O_APPEND != 0 {
		offset = node.Size
	}
	switch {
	case f.getPermissions()&Write == 0:
		return syscall.EBADF
	case !node.HasType(TypeRegular) || data.Data == "":
		return nil
	case offset < 0 || offset > node.Size || offset > fileSizeLimit:
		if err := f.Truncate(offset); err != nil {
			return err
		}
	}
	f.refuseSetID()
	f.fileSystem.saveNode(node)
	f.fileSystem.environment.MarkPersistent()
	f.fileSystem.markChanged(node)
	if !f.RetainsWrites {
		data = data.Clone()
	}
	f.fileSystem.recordWrite(node, offset, data)
	overlap := int(min(node.Size-offset, int64(data.Len())))
	if overlap > 0 {
		node.content.overwriteData(&f.fileSystem.quota, f.fileSystem.changes, offset, data.Data[:overlap])
	}
	f.appendData(data.SliceFrom(overlap))
	return nil
}

func (f *File) appendData(data text.Text) {
	if data.Data != "" && !f.Node.isRemoved {
		f.Node.content.appendData(&f.fileSystem.quota, f.Node.Size, data)
	}
	f.setSize(f.Node.Size + int64(data.Len()))
	// A replay would store another time or $RANDOM, and a follower takes only inline content.
	if summary := f.Node.content.summary; !f.Node.isRemoved && !f.Node.isInline() && (differsInReplay(data) || summary != nil && summary.differsInReplay) {
		f.fileSystem.environment.MarkUnsupported()
	}
}

func (f *File) setSize(size int64) {
	blockCount := (size + pageSize - 1) / pageSize * blocksPerPage
	f.fileSystem.usedBlocks += blockCount - f.Node.BlockCount
	if f.sizeLimit == 0 {
		f.sizeLimit = findMount(f.Node.GetParent()).sizeLimit
	}
	if size > f.Node.Size && f.fileSystem.GetUsedKiB()<<10 > f.sizeLimit {
		f.fileSystem.environment.MarkUnsupported()
	}
	f.Node.Size, f.Node.BlockCount, f.Node.ModTime = size, blockCount, f.fileSystem.GetTime()
	f.fileSystem.trackWrite(f.Node)
}

// Truncate is ftruncate(2).
func (f *File) Truncate(size int64) error {
	node, stored := f.Node, f.Node.content
	switch {
	case size < 0 || f.getPermissions()&Write == 0 || !node.HasType(TypeRegular):
		return syscall.EINVAL
	case size > min(node.Size, fileSizeLimit):
		f.fileSystem.environment.MarkUnsupported() // a real hole occupies no blocks
		return syscall.ENOSPC
	}
	f.refuseSetID()
	f.fileSystem.saveNode(node)
	if size < node.Size && !node.isRemoved {
		f.fileSystem.Record(statedelta.Operation{Kind: statedelta.Truncate, Path: node.GetPath().Data, Length: size})
	}
	stored.isInexact = stored.isInexact && size > 0
	switch {
	case size == node.Size:
		f.setSize(size)
	case size < stored.getStoredSize():
		last := stored.chunks[stored.findChunk(size)]
		stored.dropChunks(&f.fileSystem.quota, size)
		stored.summary, node.Size = nil, last.offset
		f.appendData(last.Slice(0, int(size-last.offset)).Clone())
	default:
		stored.summary = nil
		f.setSize(size)
	}
	f.fileSystem.markChanged(node)
	f.fileSystem.environment.MarkPersistent()
	return nil
}

// GetSummary returns the summary of a large file, unless it has none, or reading it would show fields.
func (f *File) GetSummary() *Summary {
	stored := f.Node.content
	if stored == nil || stored.summary == nil || f.offset != 0 || stored.summary.hasFields && stored.getStoredSize() == f.Node.Size {
		return nil
	}
	return stored.summary
}

// IsLarge reports whether CopyLargeFile accepts the file as its source.
func (f *File) IsLarge() bool {
	return f.Node.content != nil && f.Node.HasType(TypeRegular) && !f.Node.isInline()
}

// EstimateCopyCost returns the bytes that CopyLargeFile processes for this source.
func (f *File) EstimateCopyCost() int {
	const costPerChunk = 256
	return costPerChunk * len(f.Node.content.chunks)
}

// CopyLargeFile makes an empty regular file a copy of source, including the bytes that are not stored.
func (f *File) CopyLargeFile(source *File) {
	system, size := f.fileSystem, source.Node.Size
	system.saveNode(f.Node)
	system.markChanged(f.Node)
	system.Record(statedelta.Operation{Kind: statedelta.CopyRange, Path: f.Node.GetPath().Data, Source: source.Node.GetPath().Data, Length: size})
	source.Node.recordAccess(system.GetTime())
	f.Node.content.copyFrom(&system.quota, source.Node.content)
	f.setSize(size)
}

// MarkInexact makes a follower take the content of the file instead of comparing it.
func (f *File) MarkInexact() {
	f.fileSystem.saveNode(f.Node)
	f.Node.content.isInexact = true
}
