package sftpserver

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	handleCountLimit = 256
	readSizeLimit    = 255 << 10
	// entriesPerReply is the limit of sftp-server on one reply to a directory read.
	entriesPerReply = 100
	entryMemorySize = 32
)

var errInvalidHandle = errors.New("invalid handle")

// handle is an open file, or else the unread entries of a directory.
type handle struct {
	file    *vfs.File
	entries []directoryEntry
	// memorySize is what entries took at the start.
	memorySize int
}

type directoryEntry struct {
	name string
	node *vfs.Node
}

// addHandle reuses the number that was freed last.
func (s *Server) addHandle(opened *handle) reply {
	if len(s.freeIndexes) == 0 && len(s.handles) == handleCountLimit || !s.HasMemory(opened.memorySize) {
		s.MarkUnsupported()
		return newStatus(syscall.EMFILE)
	} else if len(s.freeIndexes) == 0 {
		s.freeIndexes, s.handles = []int{len(s.handles)}, append(s.handles, nil)
	}
	index := s.freeIndexes[len(s.freeIndexes)-1]
	s.handles[index], s.freeIndexes = opened, s.freeIndexes[:len(s.freeIndexes)-1]
	s.MemorySize += opened.memorySize
	s.Changes.Add(func() { s.removeHandle(index) })
	return reply{typeHandle, wire.Buffer{}.AppendUint32(4).AppendUint32(uint32(index))}
}

func (s *Server) removeHandle(index int) {
	s.MemorySize -= s.handles[index].memorySize
	s.handles[index], s.freeIndexes = nil, append(s.freeIndexes, index)
}

func (s *Server) readHandle(r *request) (index int, err error) {
	if encoded := r.ReadBytes(); len(encoded) == 4 {
		if index = int(binary.BigEndian.Uint32(encoded)); index < len(s.handles) && s.handles[index] != nil {
			return index, nil
		}
	}
	return 0, errInvalidHandle
}

func (s *Server) findOpenFile(r *request) (*vfs.File, error) {
	index, err := s.readHandle(r)
	if err != nil || s.handles[index].file == nil {
		return nil, errInvalidHandle
	}
	return s.handles[index].file, nil
}

func (s *Server) findOpenNode(r *request) (*vfs.Node, error) {
	file, err := s.findOpenFile(r)
	if err != nil {
		return nil, err
	}
	return file.Node, nil
}

func (s *Server) closeHandle(r *request) reply {
	index, err := s.readHandle(r)
	if err != nil {
		return newStatus(syscall.ENOENT)
	}
	s.removeHandle(index)
	return newStatus(nil)
}

func (s *Server) openFile(r *request) reply {
	path, requested := r.readPath(), r.ReadUint32()
	flags := [...]int{os.O_RDONLY, os.O_RDONLY, os.O_WRONLY, os.O_RDWR}[requested&3]
	for bit, flag := range []int{os.O_APPEND, os.O_CREATE, os.O_TRUNC, os.O_EXCL} {
		if requested&(4<<bit) != 0 {
			flags |= flag
		}
	}
	file, err := s.Open(path, flags, r.readAttributes(0o666).mode)
	if err != nil {
		return newStatus(err)
	}
	return s.addHandle(&handle{file: file.File})
}

func (s *Server) readFile(r *request) reply {
	file, err := s.findOpenFile(r)
	if err != nil {
		return newStatus(err)
	}
	data, err := file.ReadAt(r.readInt64(), int(min(r.ReadUint32(), readSizeLimit)))
	if err != nil {
		return newStatus(err)
	} else if data.Data == "" {
		return newStatus(io.EOF)
	}
	s.EscalateIfTimeDependent(data) // file contents have no fields
	return reply{typeData, wire.Buffer{}.AppendText(data.Data)}
}

func (s *Server) writeFile(r *request) reply {
	file, err := s.findOpenFile(r)
	if err != nil {
		return newStatus(err)
	}
	const minRetainedSize = 16 << 10
	offset, data := r.readInt64(), r.ReadBytes()
	file.RetainsWrites = len(data) >= minRetainedSize && r.Len() == 0 && offset == file.Node.Size
	return newStatus(file.WriteAt(offset, text.Borrow(data)))
}

func (s *Server) openDirectory(r *request) reply {
	directory, err := s.Stat(r.ReadText())
	if err != nil {
		return newStatus(err)
	}
	children, err := s.FileSystem.ReadDirectory(directory)
	if err != nil {
		return newStatus(err)
	}
	s.RequireSupport(directory.IsOnTmpfs() && !directory.HasUnknownOrder) // other file systems list in hash order
	entries := []directoryEntry{{".", directory}, {"..", directory.GetParent()}}
	for _, child := range children {
		entries = append(entries, directoryEntry{child.Name.Data, child})
	}
	return s.addHandle(&handle{entries: entries, memorySize: entryMemorySize * len(entries)})
}

func (s *Server) readDirectory(r *request) reply {
	index, err := s.readHandle(r)
	if err != nil || s.handles[index].file != nil {
		return newStatus(errInvalidHandle)
	}
	directory := s.handles[index]
	count := min(len(directory.entries), entriesPerReply)
	if count == 0 {
		return newStatus(io.EOF)
	}
	body := wire.Buffer{}.AppendUint32(uint32(count))
	for _, entry := range directory.entries[:count] {
		node := entry.node
		longName := text.Format("%s  %3d %-8s %-8s %8d %s %s", node.FormatMode(), node.LinkCount,
			s.GetUserName(node.UID), s.GetGroupName(node.GID), node.Size, s.FormatModTime(node), entry.name)
		body = s.appendAttributes(body.AppendText(entry.name).AppendText(longName.Data), node)
	}
	directory.entries = directory.entries[count:]
	return reply{typeName, body}
}
