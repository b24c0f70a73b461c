package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// An encoded message has this layout, in little-endian order. The capture log
// and the decoy link embed it and carry the format version.
//
//	channel u32 | kind u8 | flags u16 | field count u16 | command length u32
//	fields: (offset u32 | length u32 | type length u8 | type)...
//	command | data (to the end)
const (
	encodedHeaderSize = 13
	encodedFieldSize  = 9
	// MaxFieldCount is the limit on the length of Message.Fields.
	MaxFieldCount = 4096
	// MaxEncodedSize is the limit on the length of an encoded message.
	MaxEncodedSize = encodedHeaderSize + MaxFieldCount*(encodedFieldSize+255) + 2*MaxDataSize
)

// ErrMalformed reports an encoded message that cannot be decoded.
var ErrMalformed = errors.New("malformed message")

// AppendMessage appends the encoding of message to buffer. The encoding is not
// self-delimiting.
func AppendMessage(buffer []byte, message Message) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, message.Channel)
	buffer = append(buffer, byte(message.Kind))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(message.Flags))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(message.Fields)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(message.Command)))
	for _, field := range message.Fields {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(field.Offset))
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(field.Length))
		buffer = append(buffer, byte(len(field.Type)))
		buffer = append(buffer, field.Type...)
	}
	buffer = append(buffer, message.Command...)
	return append(buffer, message.Data...)
}

// ComputeEncodedSize returns the number of bytes that AppendMessage appends.
func ComputeEncodedSize(message Message) int {
	size := encodedHeaderSize + len(message.Command) + len(message.Data)
	for _, field := range message.Fields {
		size += encodedFieldSize + len(field.Type)
	}
	return size
}

// DecodeMessage decodes untrusted output of AppendMessage. The Data of the
// result aliases encoded, and its Fields lie within Data.
func DecodeMessage(encoded []byte) (Message, error) {
	if len(encoded) < encodedHeaderSize {
		return Message{}, fmt.Errorf("%w: %d bytes are fewer than a header", ErrMalformed, len(encoded))
	}
	message := Message{
		Channel: binary.LittleEndian.Uint32(encoded),
		Kind:    Kind(encoded[4]),
		Flags:   Flags(binary.LittleEndian.Uint16(encoded[5:])),
	}
	fieldCount := int(binary.LittleEndian.Uint16(encoded[7:]))
	commandLength := int(binary.LittleEndian.Uint32(encoded[9:]))
	if fieldCount > MaxFieldCount {
		return Message{}, fmt.Errorf("%w: field count %d exceeds %d", ErrMalformed, fieldCount, MaxFieldCount)
	}
	rest := encoded[encodedHeaderSize:]
	for index := range fieldCount {
		if len(rest) < encodedFieldSize || len(rest) < encodedFieldSize+int(rest[8]) {
			return Message{}, fmt.Errorf("%w: field %d is truncated", ErrMalformed, index)
		}
		end := encodedFieldSize + int(rest[8])
		message.Fields = append(message.Fields, Field{
			Offset: int(binary.LittleEndian.Uint32(rest)),
			Length: int(binary.LittleEndian.Uint32(rest[4:])),
			Type:   string(rest[encodedFieldSize:end]),
		})
		rest = rest[end:]
	}
	if commandLength > min(len(rest), MaxDataSize) || len(rest)-commandLength > MaxDataSize {
		return Message{}, fmt.Errorf("%w: command length %d with %d bytes remaining", ErrMalformed, commandLength, len(rest))
	}
	message.Command = string(rest[:commandLength])
	if len(rest) > commandLength {
		message.Data = rest[commandLength:len(rest):len(rest)]
	}
	for index, field := range message.Fields {
		if field.Offset+field.Length > len(message.Data) {
			return Message{}, fmt.Errorf("%w: field %d ends past %d data bytes", ErrMalformed, index, len(message.Data))
		}
	}
	return message, nil
}
