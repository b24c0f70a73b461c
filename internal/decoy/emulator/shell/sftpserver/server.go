// Package sftpserver answers SFTP version 3 requests from an emulated file
// system, as OpenSSH's sftp-server does.
package sftpserver

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol/ssh/wire"
)

// Packet types.
const (
	typeInit = iota + 1
	typeVersion
	typeOpen
	typeClose
	typeRead
	typeWrite
	typeLstat
	typeFstat
	typeSetstat
	typeFsetstat
	typeOpendir
	typeReaddir
	typeRemove
	typeMkdir
	typeRmdir
	typeRealpath
	typeStat
	typeRename
	typeReadlink

	typeStatus        = 101
	typeHandle        = 102
	typeData          = 103
	typeName          = 104
	typeAttributes    = 105
	typeExtended      = 200
	typeExtendedReply = 201
)

// The requests whose replies a persona records.
const (
	InitRequest   = "\x00\x00\x00\x05\x01\x00\x00\x00\x03"
	LimitsRequest = "\x00\x00\x00\x1b\xc8\x00\x00\x00\x01\x00\x00\x00\x12limits@openssh.com"
)

// HeaderSize covers a packet's length, its type and its request id or version.
const HeaderSize = 9

// Server is one sftp-server process.
type Server struct {
	*kernel.Process
	// handles has nil for an unused number.
	handles     []*handle
	freeIndexes []int
	// requestID is that of the latest request.
	requestID uint32
}

// request is the part of a packet that follows its header.
type request struct{ wire.Reader }

func (r *request) readPath() text.Text { return text.New(r.ReadText()) }

func (r *request) readInt64() int64 { return int64(r.ReadUint32())<<32 | int64(r.ReadUint32()) }

// reply is a packet without its header.
type reply struct {
	packetType byte
	body       wire.Buffer
}

var handlers = map[byte]func(*Server, *request) reply{
	typeInit:     func(s *Server, _ *request) reply { return s.getRecordedReply(typeVersion, profile.KeySFTPVersion) },
	typeOpen:     (*Server).openFile,
	typeClose:    (*Server).closeHandle,
	typeRead:     (*Server).readFile,
	typeWrite:    (*Server).writeFile,
	typeLstat:    func(s *Server, r *request) reply { return s.describeNode(s.findLink(r)) },
	typeStat:     func(s *Server, r *request) reply { return s.describeNode(s.Stat(r.ReadText())) },
	typeFstat:    func(s *Server, r *request) reply { return s.describeNode(s.findOpenNode(r)) },
	typeSetstat:  (*Server).setPathAttributes,
	typeFsetstat: (*Server).setHandleAttributes,
	typeOpendir:  (*Server).openDirectory,
	typeReaddir:  (*Server).readDirectory,
	typeRemove:   func(s *Server, r *request) reply { return s.removeEntry(r, false) },
	typeRmdir:    func(s *Server, r *request) reply { return s.removeEntry(r, true) },
	typeMkdir:    (*Server).createDirectory,
	typeRealpath: (*Server).resolvePath,
	typeRename:   (*Server).renameEntry,
	typeReadlink: (*Server).readLink,
	typeExtended: (*Server).runExtension,
}

// Respond returns the reply to packet. Both have a length prefix.
func (s *Server) Respond(packet []byte) []byte {
	r := request{wire.NewReader(packet)}
	_, packetType, requestID := r.ReadUint32(), r.ReadFixed(1), r.ReadUint32()
	s.requestID = requestID
	response := newStatus(errors.ErrUnsupported)
	isKnown := r.Err() == nil && handlers[packetType[0]] != nil
	if isKnown {
		response = handlers[packetType[0]](s, &r)
	}
	s.RequireSupport(isKnown && r.Err() == nil) // sftp-server exits at a malformed request
	if response.packetType == typeVersion {
		requestID = 3
	}
	return encodeReply(requestID, response)
}

// FormatFailure returns the reply that replaces that of the latest Respond.
func (s *Server) FormatFailure() []byte { return encodeReply(s.requestID, newStatus(syscall.ENOMEM)) }

func encodeReply(requestID uint32, response reply) []byte {
	encoded := make(wire.Buffer, 0, HeaderSize+len(response.body)).AppendUint32(uint32(HeaderSize - 4 + len(response.body)))
	return append(append(encoded, response.packetType).AppendUint32(requestID), response.body...)
}

func newStatus(err error) reply {
	code, message := uint32(4), "Failure"
	switch errno, _ := errors.AsType[syscall.Errno](err); {
	case err == nil:
		code, message = 0, "Success"
	case errors.Is(err, io.EOF):
		code, message = 1, "End of file"
	case errno == syscall.ENOENT || errno == syscall.ENOTDIR || errno == syscall.EBADF || errno == syscall.ELOOP:
		code, message = 2, "No such file"
	case errno == syscall.EPERM || errno == syscall.EACCES:
		code, message = 3, "Permission denied"
	case errno == syscall.ENAMETOOLONG || errno == syscall.EINVAL:
		code, message = 5, "Bad message"
	case errors.Is(err, errors.ErrUnsupported):
		code, message = 8, "Operation unsupported"
	}
	return reply{typeStatus, wire.Buffer{}.AppendUint32(code).AppendText(message).AppendText("")}
}

func (s *Server) getRecordedReply(packetType byte, key string) reply {
	body, err := hex.DecodeString(s.Profile.GetString(key))
	s.RequireSupport(err == nil && len(body) > 0)
	return reply{packetType, body}
}

func (s *Server) runExtension(r *request) reply {
	switch r.ReadText() {
	case "limits@openssh.com":
		return s.getRecordedReply(typeExtendedReply, profile.KeySFTPLimits)
	case "posix-rename@openssh.com":
		return newStatus(s.FileSystem.Rename(s.Directory, r.readPath(), r.readPath()))
	case "fsync@openssh.com":
		_, err := s.findOpenNode(r)
		return newStatus(err)
	case "users-groups-by-id@openssh.com":
		users, groups := encodeNames(r.ReadBytes(), s.GetUserName), encodeNames(r.ReadBytes(), s.GetGroupName)
		return reply{typeExtendedReply, wire.Buffer{}.AppendBytes(users).AppendBytes(groups)}
	}
	s.MarkUnsupported()
	return newStatus(errors.ErrUnsupported)
}

func encodeNames(ids []byte, getName func(int) string) (names wire.Buffer) {
	const sizeLimit = 64 << 10
	for ; len(ids) >= 4 && len(names) < sizeLimit; ids = ids[4:] {
		names = names.AppendText(getName(int(binary.BigEndian.Uint32(ids))))
	}
	return names
}
