package sftpserver

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"strings"
	"syscall"
	"time"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
	"decoysplice/internal/protocol/ssh/wire"
)

// Flags of an attribute block.
const (
	hasSize = 1 << iota
	hasOwner
	hasMode
	hasTimes
)

type attributes struct {
	flags               uint32
	size                int64
	mode                uint32
	accessTime, modTime time.Time
}

func (r *request) readAttributes(defaultMode uint32) attributes {
	block := attributes{flags: r.ReadUint32(), mode: defaultMode}
	if block.flags&hasSize != 0 {
		block.size = r.readInt64()
	}
	if block.flags&hasOwner != 0 {
		r.ReadFixed(8)
	}
	if block.flags&hasMode != 0 {
		block.mode = r.ReadUint32()
	}
	if block.flags&hasTimes != 0 {
		block.accessTime = time.Unix(int64(r.ReadUint32()), 0)
		block.modTime = time.Unix(int64(r.ReadUint32()), 0)
	}
	return block
}

func (s *Server) appendAttributes(body wire.Buffer, node *vfs.Node) wire.Buffer {
	s.RequireSupport(!node.HasVolatileSize())
	seconds := uint32(s.GetModTime(node).Unix())
	body = binary.BigEndian.AppendUint64(body.AppendUint32(hasSize|hasOwner|hasMode|hasTimes), uint64(node.Size))
	return body.AppendUint32(uint32(node.UID)).AppendUint32(uint32(node.GID)).AppendUint32(node.Mode).
		AppendUint32(uint32(cmp.Or(node.AccessTime, s.Binding.StartTime).Unix())).AppendUint32(seconds)
}

func (s *Server) describeNode(node *vfs.Node, err error) reply {
	if err != nil {
		return newStatus(err)
	}
	return reply{typeAttributes, s.appendAttributes(nil, node)}
}

func (s *Server) setPathAttributes(r *request) reply {
	node, err := s.Stat(r.ReadText())
	if err == nil {
		err = s.applyAttributes(node, nil, r.readAttributes(0))
	}
	return newStatus(err)
}

func (s *Server) setHandleAttributes(r *request) reply {
	file, err := s.findOpenFile(r)
	if err == nil {
		err = s.applyAttributes(file.Node, file, r.readAttributes(0))
	}
	return newStatus(err)
}

// applyAttributes tries every change and returns the last error. file is nil unless node is open.
func (s *Server) applyAttributes(node *vfs.Node, file *vfs.File, block attributes) (err error) {
	s.RequireSupport(block.flags&hasOwner == 0)
	if block.flags&hasSize != 0 {
		if file == nil {
			file, err = s.FileSystem.Open(s.Directory, node.GetPath(), os.O_WRONLY, 0)
		}
		if err == nil {
			err = file.Truncate(block.size)
		}
	}
	if block.flags&hasMode != 0 {
		err = cmp.Or(s.FileSystem.SetMode(node, block.mode), err)
	}
	if block.flags&hasTimes != 0 {
		err = cmp.Or(s.FileSystem.SetTimes(node, block.accessTime, block.modTime), err)
	}
	return err
}

func (s *Server) findLink(r *request) (*vfs.Node, error) {
	return s.FileSystem.Lstat(s.Directory, r.ReadText())
}

func (s *Server) removeEntry(r *request, isDirectory bool) reply {
	path := r.readPath()
	_, name := vfs.SplitPath(path)
	switch node, err := s.FileSystem.Lstat(s.Directory, path.Data); {
	case err != nil:
		return newStatus(err)
	case isDirectory && name.Data == "." && path.TrimRight("/").Len() > 0: // "/" has that name too.
		return newStatus(syscall.EINVAL)
	case isDirectory && name.Data == "..":
		return newStatus(syscall.ENOTEMPTY)
	case isDirectory && !node.IsDirectory():
		return newStatus(syscall.ENOTDIR)
	case !isDirectory && node.IsDirectory():
		return newStatus(syscall.EISDIR)
	default:
		return newStatus(s.FileSystem.Remove(node))
	}
}

func (s *Server) createDirectory(r *request) reply {
	_, err := s.FileSystem.Create(s.Directory, r.readPath(), vfs.TypeDirectory|r.readAttributes(0o777).mode&0o1777&^vfs.Umask)
	return newStatus(err)
}

// renameEntry never replaces a file, unlike the posix-rename extension.
func (s *Server) renameEntry(r *request) reply {
	oldPath, newPath := r.readPath(), r.readPath()
	if _, err := s.FileSystem.Lstat(s.Directory, oldPath.Data); err != nil {
		return newStatus(err)
	}
	if _, err := s.Stat(newPath.Data); err == nil {
		return newStatus(syscall.EEXIST)
	}
	return newStatus(s.FileSystem.Rename(s.Directory, oldPath, newPath))
}

func newNameReply(name string) reply {
	return reply{typeName, wire.Buffer{}.AppendUint32(1).AppendText(name).AppendText(name).AppendUint32(0)}
}

// resolvePath allows the last component to be missing.
func (s *Server) resolvePath(r *request) reply {
	path := cmp.Or(r.ReadText(), ".")
	node, err := s.Stat(path)
	if err == nil {
		return newNameReply(node.GetPath().Data)
	}
	// sftp-server resolves . and .. below a file too.
	s.RequireSupport(!strings.HasSuffix(path, "/") && !errors.Is(err, syscall.ENOTDIR))
	prefix, name := vfs.SplitPath(text.New(path))
	if directory, parentErr := s.Stat(prefix.Data + "."); parentErr == nil && errors.Is(err, syscall.ENOENT) {
		return newNameReply(vfs.JoinPath(directory.GetPath(), name).Data)
	}
	return newStatus(err)
}

func (s *Server) readLink(r *request) reply {
	node, err := s.findLink(r)
	if err != nil {
		return newStatus(err)
	} else if !node.HasType(vfs.TypeSymlink) {
		return newStatus(syscall.EINVAL)
	}
	return newNameReply(node.Target)
}
