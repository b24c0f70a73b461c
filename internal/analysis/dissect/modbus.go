package dissect

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

const (
	modbusHeaderSize    = 7
	modbusExceptionFlag = 0x80
)

// Modbus function codes whose arguments are decoded.
const (
	readCoils, readDiscreteInputs, readHoldingRegisters, readInputRegisters = 1, 2, 3, 4
	writeCoil, writeRegister, writeCoils, writeRegisters                    = 5, 6, 15, 16
	maskWriteRegister, readWriteRegisters                                   = 22, 23
)

var modbusFunctionNames = map[byte]string{
	readCoils: "read coils", readDiscreteInputs: "read discrete inputs", readHoldingRegisters: "read holding registers",
	readInputRegisters: "read input registers", writeCoil: "write coil", writeRegister: "write register", writeCoils: "write coils",
	writeRegisters: "write registers", maskWriteRegister: "mask write register", readWriteRegisters: "read and write registers",
	7: "read exception status", 8: "diagnostics", 11: "get event counter", 12: "get event log", 17: "report server id",
	20: "read file record", 21: "write file record", 24: "read FIFO queue", 43: "read device identification",
}

var modbusExceptionNames = map[byte]string{
	1: "illegal function", 2: "illegal data address", 3: "illegal data value", 4: "server device failure", 6: "server device busy",
	10: "gateway path unavailable", 11: "gateway target failed to respond",
}

// modbusDissector ends each description with the PDU in hexadecimal, which rules and searches match.
type modbusDissector struct{ plainDissector }

func (modbusDissector) DescribeInput(input protocol.Message) []Part {
	return describeModbusFrames(input.Data, KindData, func(unit byte, pdu []byte) []Part {
		return newParts(KindInput, "unit %d: %s%s [%x]", unit, findName(modbusFunctionNames, "function", pdu[0]), formatFields(pdu, formatModbusRequest), pdu)
	})
}

func (modbusDissector) DescribeOutput(output protocol.Message) []Part {
	return describeModbusFrames(output.Data, KindOutput, func(_ byte, pdu []byte) []Part {
		if pdu[0]&modbusExceptionFlag != 0 && len(pdu) == 2 {
			return newParts(KindError, "exception: %s [%x]", findName(modbusExceptionNames, "code", pdu[1]), pdu)
		}
		return newParts(KindOutput, "OK%s [%x]", formatFields(pdu, formatModbusReply), pdu)
	})
}

// describeModbusFrames also takes the raw bytes of a packet splice, which can hold several frames.
func describeModbusFrames(data []byte, restKind string, describePDU func(unit byte, pdu []byte) []Part) (parts []Part) {
	for len(data) > modbusHeaderSize && binary.BigEndian.Uint16(data[2:]) == 0 {
		size := modbusHeaderSize - 1 + int(binary.BigEndian.Uint16(data[4:]))
		if size <= modbusHeaderSize || size > len(data) {
			break
		}
		parts, data = append(parts, describePDU(data[modbusHeaderSize-1], data[modbusHeaderSize:size])...), data[size:]
	}
	return append(parts, describeBytes(restKind, data)...)
}

func findName(names map[byte]string, label string, code byte) string {
	return cmp.Or(names[code], fmt.Sprintf("%s 0x%02x", label, code))
}

// formatFields is empty unless format reads exactly the bytes after the function code.
func formatFields(pdu []byte, format func(function byte, fields *sqlwire.Cursor) string) string {
	fields := &sqlwire.Cursor{Data: pdu[1:], Order: sqlwire.BigEndian}
	text := format(pdu[0], fields)
	if !fields.IsComplete() {
		return ""
	}
	return text
}

func formatModbusRequest(function byte, fields *sqlwire.Cursor) string {
	address, value := fields.ReadUint(2), fields.ReadUint(2)
	switch function {
	case readCoils, readDiscreteInputs, readHoldingRegisters, readInputRegisters:
		return fmt.Sprintf(", address %d, count %d", address, value)
	case writeCoil:
		return fmt.Sprintf(", address %d, value %s", address, cmp.Or(map[uint64]string{0: "off", 0xff00: "on"}[value], "invalid"))
	case writeRegister:
		return fmt.Sprintf(", address %d, value %d", address, value)
	case writeCoils:
		return fmt.Sprintf(", address %d, bits %.*s", address, int(value), readBits(fields))
	case writeRegisters:
		return fmt.Sprintf(", address %d, values%s", address, readRegisters(fields))
	case maskWriteRegister:
		return fmt.Sprintf(", address %d, AND 0x%04x, OR 0x%04x", address, value, fields.ReadUint(2))
	case readWriteRegisters:
		writeAddress, _ := fields.ReadUint(2), fields.ReadUint(2)
		return fmt.Sprintf(", read address %d, count %d, write address %d, values%s", address, value, writeAddress, readRegisters(fields))
	}
	return ""
}

func formatModbusReply(function byte, fields *sqlwire.Cursor) string {
	switch function {
	case readCoils, readDiscreteInputs:
		return ", bits " + readBits(fields)
	case readHoldingRegisters, readInputRegisters, readWriteRegisters:
		return ", values" + readRegisters(fields)
	}
	return ""
}

func readRegisters(fields *sqlwire.Cursor) (text string) {
	for register := range slices.Chunk(fields.ReadBytes(int(fields.ReadUint(1))), 2) {
		text += " " + formatInteger(sqlwire.BigEndian, register, false)
	}
	return text
}

// readBits returns the bits in the order of their addresses.
func readBits(fields *sqlwire.Cursor) (text string) {
	for _, packed := range fields.ReadBytes(int(fields.ReadUint(1))) {
		text += fmt.Sprintf("%08b", bits.Reverse8(packed))
	}
	return text
}
