package shell

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strconv"

	"decoysplice/internal/protocol"
)

// Packet types of SFTP version 3 (draft-ietf-secsh-filexfer-02).
const (
	sftpInit     = 1
	sftpOpen     = 3
	sftpClose    = 4
	sftpRead     = 5
	sftpWrite    = 6
	sftpLstat    = 7
	sftpFstat    = 8
	sftpSetstat  = 9
	sftpFsetstat = 10
	sftpOpendir  = 11
	sftpReaddir  = 12
	sftpRemove   = 13
	sftpMkdir    = 14
	sftpRmdir    = 15
	sftpRealpath = 16
	sftpStat     = 17
	sftpRename   = 18
	sftpReadlink = 19
	sftpSymlink  = 20
	sftpStatus   = 101
	sftpHandle   = 102
	sftpData     = 103
	sftpName     = 104
	sftpAttrs    = 105
	sftpExtended = 200
)

// sftpHeaderSize covers the length, the type and the request id.
const sftpHeaderSize = 9

// A layout has one letter for each element that follows the request id: t is a
// text, c file contents, h a handle, l a long name, u a uint32 and a an attribute
// block. Elements after the last value are omitted.
var (
	sftpLayouts = [256]string{
		sftpOpen: "tua", sftpClose: "h", sftpRead: "h", sftpWrite: "huuc", sftpLstat: "t", sftpFstat: "h",
		sftpSetstat: "ta", sftpFsetstat: "ha", sftpOpendir: "t", sftpReaddir: "h", sftpRemove: "t",
		sftpMkdir: "ta", sftpRmdir: "t", sftpRealpath: "t", sftpStat: "t", sftpRename: "tt",
		sftpReadlink: "t", sftpSymlink: "tt", sftpStatus: "ut", sftpHandle: "h", sftpData: "c", sftpAttrs: "a",
	}
	sftpExtensionLayouts = map[string]string{
		"posix-rename@openssh.com": "tt", "hardlink@openssh.com": "tt", "statvfs@openssh.com": "t",
		"fstatvfs@openssh.com": "h", "fsync@openssh.com": "h", "lsetstat@openssh.com": "ta",
		"expand-path@openssh.com": "t", "copy-data": "huuuuh",
	}
)

// sftpValue locates a value in a packet. The range of a string excludes its
// length prefix.
type sftpValue struct {
	name       string
	start, end int
}

// sftpPacket is the result of parseSFTP.
type sftpPacket struct {
	data        []byte
	offset      int
	isMalformed bool

	values         []sftpValue
	extension      string
	number         uint32 // the last u element: the flags of an open request
	permissions    uint32
	hasPermissions bool
}

// parseSFTP locates the values of one packet, which includes its length prefix.
func parseSFTP(data []byte) (packet sftpPacket, ok bool) {
	if len(data) < sftpHeaderSize || int(binary.BigEndian.Uint32(data)) != len(data)-4 {
		return packet, false
	}
	packet = sftpPacket{data: data, offset: sftpHeaderSize}
	switch packetType := data[4]; packetType {
	case sftpName:
		for count := packet.readUint32(); count > 0 && !packet.isMalformed; count-- {
			packet.readLayout("tla")
		}
	case sftpExtended:
		packet.extension = string(packet.readBytes(int(packet.readUint32())))
		packet.readLayout(sftpExtensionLayouts[packet.extension])
	default:
		packet.readLayout(sftpLayouts[packetType])
	}
	return packet, !packet.isMalformed
}

// ParseSFTPWriteOffset returns the offset of a write request, and 0 for any other packet. isPacket is false unless data is one whole packet.
func ParseSFTPWriteOffset(data []byte) (offset uint64, isPacket bool) {
	if len(data) < sftpHeaderSize || int(binary.BigEndian.Uint32(data)) != len(data)-4 {
		return 0, false
	}
	packet := sftpPacket{data: data, offset: sftpHeaderSize}
	if packet.readBytes(int(packet.readUint32())); data[4] == sftpWrite {
		offset = uint64(packet.readUint32())<<32 | uint64(packet.readUint32())
	}
	return offset, true
}

func (p *sftpPacket) readBytes(size int) []byte {
	if p.isMalformed || size > len(p.data)-p.offset {
		p.isMalformed = true
		return nil
	}
	p.offset += size
	return p.data[p.offset-size : p.offset]
}

func (p *sftpPacket) readUint32() uint32 {
	if data := p.readBytes(4); data != nil {
		return binary.BigEndian.Uint32(data)
	}
	return 0
}

func (p *sftpPacket) readValue(name string, size int) {
	p.readBytes(size)
	p.values = append(p.values, sftpValue{name: name, start: p.offset - size, end: p.offset})
}

func (p *sftpPacket) readLayout(layout string) {
	for _, element := range layout {
		switch number := p.readUint32(); element {
		case 't':
			p.readValue(protocol.ValueText, int(number))
		case 'c':
			p.readValue(protocol.ValueContent, int(number))
		case 'h':
			p.readValue(ValueHandle, int(number))
		case 'l':
			p.readValue(ValueLongName, int(number))
		case 'u':
			p.number = number
		case 'a':
			p.readAttributes(number)
		}
	}
}

func (p *sftpPacket) readAttributes(flags uint32) {
	const hasSize, hasOwner, hasPermissions, hasTimes, hasExtensions = 1, 2, 4, 8, 1 << 31
	if flags&hasSize != 0 {
		p.readBytes(8)
	}
	if flags&hasOwner != 0 {
		p.readBytes(8)
	}
	if p.hasPermissions = flags&hasPermissions != 0; p.hasPermissions {
		p.permissions = p.readUint32()
	}
	if flags&hasTimes != 0 {
		p.readValue(ValueAccessTime, 4)
		p.readValue(ValueTime, 4)
	}
	if flags&hasExtensions != 0 {
		for count := p.readUint32(); count > 0 && !p.isMalformed; count-- {
			p.readBytes(int(p.readUint32()))
			p.readBytes(int(p.readUint32()))
		}
	}
}

// formatText returns the value as Codec presents it.
func (v sftpValue) formatText(packet []byte) []byte {
	data := packet[v.start:v.end:v.end]
	switch v.name {
	case ValueTime, ValueAccessTime:
		return strconv.AppendUint(nil, uint64(binary.BigEndian.Uint32(data)), 10)
	case ValueHandle:
		return hex.AppendEncode(nil, data)
	default:
		return data
	}
}

// appendReplacement appends the encoding of text to prefix, the packet up to
// v.start, and repairs the length of a string.
func (v sftpValue) appendReplacement(prefix, text []byte) []byte {
	switch v.name {
	case ValueTime, ValueAccessTime:
		seconds, err := strconv.ParseUint(string(text), 10, 32)
		if err != nil {
			seconds = 0
		}
		return binary.BigEndian.AppendUint32(prefix, uint32(seconds))
	case ValueHandle:
		if handle, err := hex.AppendDecode(nil, text); err == nil {
			text = handle
		}
	}
	binary.BigEndian.PutUint32(prefix[len(prefix)-4:], uint32(len(text)))
	return append(prefix, text...)
}

func rewriteSFTP(data []byte, replace func(protocol.Value) []byte) []byte {
	packet, ok := parseSFTP(data)
	if !ok {
		return data
	}
	var result []byte
	copiedSize := 0
	for _, value := range packet.values {
		text := value.formatText(data)
		if replacement := replace(protocol.Value{Name: value.name, Data: text}); value.name != protocol.ValueContent && !bytes.Equal(replacement, text) {
			result = value.appendReplacement(append(result, data[copiedSize:value.start]...), replacement)
			copiedSize = value.end
		}
	}
	if result == nil {
		return data
	}
	result = append(result, data[copiedSize:]...)
	binary.BigEndian.PutUint32(result, uint32(len(result)-4))
	return result
}
