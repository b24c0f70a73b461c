package shell

import "encoding/binary"

// SFTPAction is the role of an SFTP packet in an upload.
type SFTPAction uint8

// The actions, with the fields of SFTPOperation that each sets besides RequestID.
const (
	// SFTPOther is any other packet, or a malformed one.
	SFTPOther SFTPAction = iota
	// SFTPOpen sets Path.
	SFTPOpen
	// SFTPOpened is the reply to a successful open, and sets Handle.
	SFTPOpened
	// SFTPStatus is the reply to a failed open, among others.
	SFTPStatus
	// SFTPWrite sets Handle, Offset and Data.
	SFTPWrite
	// SFTPClose sets Handle.
	SFTPClose
)

// SFTPOperation holds what a packet says about an uploaded file.
type SFTPOperation struct {
	Action       SFTPAction
	RequestID    uint32
	Path, Handle string
	Offset       uint64
	Data         []byte
}

// ParseSFTPOperation parses the Data of a KindSFTP message, which the result aliases.
func ParseSFTPOperation(data []byte) SFTPOperation {
	packet, ok := parseSFTP(data)
	if !ok {
		return SFTPOperation{}
	}
	operation := SFTPOperation{RequestID: binary.BigEndian.Uint32(data[5:])}
	switch data[4] {
	case sftpOpen:
		operation.Action, operation.Path = SFTPOpen, packet.getString(0)
	case sftpHandle:
		operation.Action, operation.Handle = SFTPOpened, packet.getString(0)
	case sftpStatus:
		operation.Action = SFTPStatus
	case sftpClose:
		operation.Action, operation.Handle = SFTPClose, packet.getString(0)
	case sftpWrite:
		operation.Action, operation.Handle = SFTPWrite, packet.getString(0)
		operation.Offset, operation.Data = binary.BigEndian.Uint64(data[packet.values[0].end:]), packet.values[1].formatText(data)
	}
	return operation
}
