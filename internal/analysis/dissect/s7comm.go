package dissect

import (
	"fmt"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/s7comm"
	"decoysplice/internal/protocol/sqlwire"
)

const (
	s7Read, s7Write = 0x04, 0x05
	s7DataBlockArea = 0x84
	s7Success       = 0xff
)

var (
	s7FunctionNames = map[byte]string{
		s7Read: "read", s7Write: "write", 0x1a: "request download", 0x1b: "download block", 0x1c: "download ended", 0x1d: "start upload",
		0x1e: "upload", 0x1f: "end upload", 0x28: "PLC control", 0x29: "PLC stop", 0xf0: "setup communication",
	}
	// s7ServiceNames has the function group and the subfunction of user data as the digits of a key.
	s7ServiceNames = map[byte]string{
		0x31: "list blocks", 0x32: "list blocks of a type", 0x33: "get block information", 0x41: "read system status list",
		0x51: "send password", 0x71: "read clock", 0x72: "set clock",
	}
	s7AreaNames   = map[byte]string{0x1c: "C", 0x1d: "T", 0x80: "P", 0x81: "I", 0x82: "Q", 0x83: "M"}
	s7TypeNames   = map[byte]string{1: "BIT", 2: "BYTE", 3: "CHAR", 4: "WORD", 5: "INT", 6: "DWORD", 7: "DINT", 8: "REAL", 0x1c: "COUNTER", 0x1d: "TIMER"}
	s7ResultNames = map[byte]string{s7Success: "OK", 1: "hardware fault", 3: "access denied", 5: "address out of range", 6: "type not supported", 7: "type inconsistent", 10: "no such object"}
)

// s7Dissector ends each description with the bytes in hexadecimal, which rules and searches match.
type s7Dissector struct {
	plainDissector
	// assemblers is indexed by protocol.Direction.
	assemblers [2]s7comm.Assembler
}

func (d *s7Dissector) DescribeInput(input protocol.Message) []Part {
	return d.describePacket(input.Data, protocol.Input, KindInput)
}

func (d *s7Dissector) DescribeOutput(output protocol.Message) []Part {
	return d.describePacket(output.Data, protocol.Output, KindOutput)
}

func (d *s7Dissector) describePacket(data []byte, direction protocol.Direction, kind string) []Part {
	tpdu := s7comm.GetTPDU(protocol.Message{Kind: s7comm.KindPacket, Data: data})
	switch {
	case tpdu == nil:
		return describeBytes(kind, data)
	case tpdu[1] == s7comm.TypeConnectionRequest:
		return newParts(kind, "connection request [%x]", tpdu[1:])
	case tpdu[1] == s7comm.TypeConnectionConfirm:
		return newParts(kind, "connection confirmed [%x]", tpdu[1:])
	}
	payload, _ := d.assemblers[direction].AddTPDU(tpdu)
	pdu, ok := s7comm.DecodePDU(payload)
	if !ok {
		return newParts(kind, "TPDU [%x]", tpdu[1:])
	}
	text := formatPDU(pdu, direction)
	if pdu.Error != 0 {
		kind, text = KindError, fmt.Sprintf("error 0x%04x", pdu.Error)
	}
	return newParts(kind, "%s [%x%x]", text, pdu.Parameters, pdu.Data)
}

func formatPDU(pdu s7comm.PDU, direction protocol.Direction) string {
	parameters, data := &sqlwire.Cursor{Data: pdu.Parameters, Order: sqlwire.BigEndian}, &sqlwire.Cursor{Data: pdu.Data, Order: sqlwire.BigEndian}
	if pdu.Type == s7comm.UserData {
		parameters.ReadBytes(5) // The head, the length and the method.
		group, subfunction := byte(parameters.ReadUint(1)), byte(parameters.ReadUint(1))
		return findName(s7ServiceNames, "service", group<<4|min(subfunction, 0x0f))
	}
	function := byte(parameters.ReadUint(1))
	name := findName(s7FunctionNames, "function", function)
	var items []string
	for count := parameters.ReadUint(1); count > 0 && (function == s7Read || function == s7Write); count-- {
		switch {
		case direction == protocol.Input && function == s7Read:
			items = append(items, readS7Address(parameters))
		case direction == protocol.Input:
			items = append(items, readS7Address(parameters)+" = "+readS7Value(data))
		case function == s7Read:
			items = append(items, readS7Value(data))
		default:
			items = append(items, findName(s7ResultNames, "result", byte(data.ReadUint(1))))
		}
	}
	if len(items) == 0 || parameters.Failed || data.Failed {
		return name
	}
	return name + " " + strings.Join(items, ", ")
}

// readS7Address returns an item as "DB1 4.0 BYTE 2": area, byte and bit, type, count.
func readS7Address(parameters *sqlwire.Cursor) string {
	const anyPointerPrefix = "\x12\x0a\x10"
	prefix := parameters.ReadBytes(len(anyPointerPrefix))
	parameters.Failed = parameters.Failed || string(prefix) != anyPointerPrefix
	dataType, count, block, area, bitOffset := byte(parameters.ReadUint(1)), parameters.ReadUint(2), parameters.ReadUint(2), byte(parameters.ReadUint(1)), parameters.ReadUint(3)
	areaName := findName(s7AreaNames, "area", area)
	if area == s7DataBlockArea {
		areaName = fmt.Sprint("DB", block)
	}
	return fmt.Sprintf("%s %d.%d %s %d", areaName, bitOffset/8, bitOffset%8, findName(s7TypeNames, "type", dataType), count)
}

func readS7Value(data *sqlwire.Cursor) string {
	result, transportSize, length := byte(data.ReadUint(1)), data.ReadUint(1), int(data.ReadUint(2))
	if isInBits := transportSize >= 3 && transportSize <= 5; isInBits {
		length = (length + 7) / 8
	}
	value := data.ReadBytes(length)
	if data.HasMore() {
		data.ReadBytes(length % 2) // The padding between items.
	}
	if length == 0 {
		return findName(s7ResultNames, "result", result)
	}
	return fmt.Sprintf("0x%x", value)
}
