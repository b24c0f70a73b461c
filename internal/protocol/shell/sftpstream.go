package shell

import (
	"encoding/binary"
	"fmt"
	"strings"

	"decoysplice/internal/protocol"
)

const (
	// MaxSFTPPacketSize is the limit of OpenSSH's sftp-server on a packet's length field.
	MaxSFTPPacketSize = 256 << 10
	// maxTrackedFileCount and maxTrackedPathSize bound the memory of an SFTPTracker.
	maxTrackedFileCount = 64
	maxTrackedPathSize  = 4096
)

// SFTPFramer reassembles the packets of one direction of an SFTP channel. The
// zero value is ready for use.
// The fields are exported for serialization.
type SFTPFramer struct {
	Header     [4]byte
	HeaderSize int
	Packet     []byte
}

// CutPacket consumes data up to the end of the next packet, which it returns in
// a new slice with its length prefix. If data ends first, packet is nil.
func (f *SFTPFramer) CutPacket(data []byte) (packet, rest []byte, err error) {
	if f.Packet == nil {
		size := copy(f.Header[f.HeaderSize:], data)
		if f.HeaderSize, data = f.HeaderSize+size, data[size:]; f.HeaderSize < len(f.Header) {
			return nil, nil, nil
		}
		length := binary.BigEndian.Uint32(f.Header[:])
		if length == 0 || length > MaxSFTPPacketSize {
			return nil, nil, fmt.Errorf("SFTP packet length %d is not between 1 and %d", length, MaxSFTPPacketSize)
		}
		f.Packet = append(allocatePacket(len(f.Header)+int(length)), f.Header[:]...)
	}
	packetSize := len(f.Header) + int(binary.BigEndian.Uint32(f.Header[:]))
	size := min(len(data), packetSize-len(f.Packet))
	if f.Packet = append(f.Packet, data[:size]...); len(f.Packet) == packetSize {
		packet, f.Packet, f.HeaderSize = f.Packet, nil, 0
	}
	return packet, data[size:], nil
}

// NewSFTPReply returns the output message for a packet from CutPacket.
func NewSFTPReply(channel uint32, packet []byte) protocol.Message {
	reply := protocol.Message{Channel: channel, Kind: KindSFTP, Flags: protocol.End, Data: packet}
	if packet[4] == sftpData {
		reply.Flags |= protocol.Opaque
	}
	return reply
}

// The verbs of the requests that read or change files.
var (
	sftpVerbs = [256]string{
		sftpOpen: "get", sftpSetstat: "setstat", sftpFsetstat: "setstat", sftpOpendir: "ls", sftpRemove: "rm",
		sftpMkdir: "mkdir", sftpRmdir: "rmdir", sftpRename: "rename", sftpSymlink: "symlink",
	}
	sftpExtensionVerbs = map[string]string{
		"posix-rename@openssh.com": "rename", "hardlink@openssh.com": "ln",
		"lsetstat@openssh.com": "setstat", "copy-data": "cp",
	}
)

// SFTPTracker describes the requests of one SFTP channel as commands, such as
// "sftp put PATH" and "sftp chmod 755 PATH". It follows the replies in order to
// know the path of a handle. The zero value is ready for use.
// The fields are exported for serialization.
type SFTPTracker struct {
	PathsByRequest map[uint32]string // open requests without a reply
	PathsByHandle  map[string]string
	HasInit        bool
}

// NewRequest returns the input message for a packet from CutPacket.
func (t *SFTPTracker) NewRequest(channel uint32, data []byte) protocol.Message {
	request := protocol.Message{Channel: channel, Kind: KindSFTP, Data: data}
	if data[4] == sftpRead || data[4] == sftpWrite {
		request.Flags = protocol.Opaque
		return request
	}
	packet, ok := parseSFTP(data)
	if !ok {
		return request
	}
	if t.HasInit = t.HasInit || data[4] == sftpInit; t.HasInit && isIgnoredType(data[4]) {
		request.Flags = protocol.Continue
		return request
	}
	if request.Command = t.formatCommand(&packet); request.Command != "" {
		request.Flags = protocol.Submit
	}
	switch data[4] {
	case sftpOpen:
		t.trackOpen(binary.BigEndian.Uint32(data[5:]), packet.getString(0))
	case sftpClose:
		delete(t.PathsByHandle, packet.getString(0))
	}
	return request
}

// isIgnoredType reports whether sftp-server skips a request of packetType without a reply.
func isIgnoredType(packetType byte) bool {
	return packetType != sftpInit && packetType != sftpExtended && (packetType < sftpOpen || packetType > sftpSymlink)
}

func (t *SFTPTracker) trackOpen(requestID uint32, path string) {
	if t.PathsByRequest == nil {
		t.PathsByRequest, t.PathsByHandle = make(map[uint32]string), make(map[string]string)
	}
	if len(t.PathsByRequest)+len(t.PathsByHandle) < maxTrackedFileCount && len(path) <= maxTrackedPathSize {
		t.PathsByRequest[requestID] = path
	}
}

// ObserveReply records the Data of a KindSFTP output.
func (t *SFTPTracker) ObserveReply(data []byte) {
	if len(data) < sftpHeaderSize {
		return
	}
	requestID := binary.BigEndian.Uint32(data[5:])
	path, isTracked := t.PathsByRequest[requestID]
	if !isTracked {
		return
	}
	delete(t.PathsByRequest, requestID)
	if packet, ok := parseSFTP(data); ok && data[4] == sftpHandle {
		t.PathsByHandle[packet.getString(0)] = path
	}
}

func (t *SFTPTracker) formatCommand(packet *sftpPacket) string {
	const readFlag = 1
	verb := sftpVerbs[packet.data[4]] + sftpExtensionVerbs[packet.extension]
	switch {
	case verb == "":
		return ""
	case verb == "get" && packet.number&^readFlag != 0:
		verb = "put"
	case verb == "setstat" && packet.hasPermissions:
		verb = fmt.Sprintf("chmod %03o", packet.permissions&0o7777)
	}
	words := []string{"sftp", verb}
	for index, value := range packet.values {
		switch value.name {
		case protocol.ValueText:
			words = append(words, packet.getString(index))
		case ValueHandle:
			words = append(words, t.PathsByHandle[packet.getString(index)])
		}
	}
	return strings.Join(words, " ")
}

func (p *sftpPacket) getString(index int) string {
	return string(p.data[p.values[index].start:p.values[index].end])
}
