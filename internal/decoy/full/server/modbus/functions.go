package modbus

import "encoding/binary"

type exception byte

const (
	noException exception = iota
	illegalFunction
	illegalAddress
	illegalValue
)

// Function codes.
const (
	readCoils              = 0x01
	readDiscreteInputs     = 0x02
	readHoldingRegisters   = 0x03
	readInputRegisters     = 0x04
	writeSingleCoil        = 0x05
	writeSingleRegister    = 0x06
	diagnostics            = 0x08
	writeMultipleCoils     = 0x0f
	writeMultipleRegisters = 0x10
	reportServerID         = 0x11
	maskWriteRegister      = 0x16
	encapsulatedInterface  = 0x2b
)

// identificationObjects holds the vendor name, product code and revision.
var identificationObjects = []string{"Schneider Electric", "BMX P34 2020", "v2.7"}

// runFunction returns the reply's data, after its function code.
func (s *Server) runFunction(function byte, data []byte) ([]byte, exception) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch function {
	case readCoils:
		return s.coils.readBits(data)
	case readDiscreteInputs:
		return s.inputs.readBits(data)
	case readHoldingRegisters:
		return s.holdingRegisters.readWords(data)
	case readInputRegisters:
		return s.inputs.readWords(data)
	case writeSingleCoil:
		if len(data) != 4 || getWord(data, 1) != 0 && getWord(data, 1) != 0xff00 {
			return nil, illegalValue
		}
		return s.coils.updateWord(data, 4, func(uint16) uint16 { return getWord(data, 1) >> 15 })
	case writeSingleRegister:
		return s.holdingRegisters.updateWord(data, 4, func(uint16) uint16 { return getWord(data, 1) })
	case maskWriteRegister:
		return s.holdingRegisters.updateWord(data, 6, func(old uint16) uint16 {
			return old&getWord(data, 1) | getWord(data, 2)&^getWord(data, 1)
		})
	case writeMultipleCoils:
		return s.coils.writeRange(data, 1, func(values []byte, index int) uint16 { return uint16(values[index/8] >> (index % 8) & 1) })
	case writeMultipleRegisters:
		return s.holdingRegisters.writeRange(data, 16, getWord)
	case diagnostics:
		const returnQueryData = 0
		if len(data) >= 2 && getWord(data, 0) == returnQueryData {
			return data, noException
		}
	case reportServerID:
		const runIndicatorOn = "\xff"
		text := identificationObjects[1] + runIndicatorOn
		return append([]byte{byte(len(text))}, text...), noException
	case encapsulatedInterface:
		return readIdentification(data)
	}
	return nil, illegalFunction
}

func getWord(data []byte, index int) uint16 { return binary.BigEndian.Uint16(data[2*index:]) }

// selectRange returns the entries that an address and a quantity describe.
func (b *bank) selectRange(data []byte, maxQuantity uint16) ([]uint16, exception) {
	if len(data) != 4 || getWord(data, 1) == 0 || getWord(data, 1) > maxQuantity {
		return nil, illegalValue
	}
	start, quantity := int(getWord(data, 0)), int(getWord(data, 1))
	if start+quantity > len(b) {
		return nil, illegalAddress
	}
	return b[start : start+quantity], noException
}

func (b *bank) readBits(data []byte) ([]byte, exception) {
	const maxQuantity = 2000
	entries, failure := b.selectRange(data, maxQuantity)
	reply := make([]byte, 1+(len(entries)+7)/8)
	reply[0] = byte(len(reply) - 1)
	for index, entry := range entries {
		reply[1+index/8] |= byte(entry) << (index % 8)
	}
	return reply, failure
}

func (b *bank) readWords(data []byte) ([]byte, exception) {
	const maxQuantity = 125
	entries, failure := b.selectRange(data, maxQuantity)
	reply := []byte{byte(2 * len(entries))}
	for _, entry := range entries {
		reply = binary.BigEndian.AppendUint16(reply, entry)
	}
	return reply, failure
}

func (b *bank) updateWord(data []byte, expectedSize int, update func(old uint16) uint16) ([]byte, exception) {
	if len(data) != expectedSize {
		return nil, illegalValue
	}
	address := int(getWord(data, 0))
	if address >= len(b) {
		return nil, illegalAddress
	}
	b[address] = update(b[address])
	return data, noException
}

func (b *bank) writeRange(data []byte, bitsPerEntry int, getValue func(values []byte, index int) uint16) ([]byte, exception) {
	const valuesOffset, maxBitCount = 5, 1968
	if len(data) < valuesOffset {
		return nil, illegalValue
	}
	values := data[valuesOffset:]
	if len(values) != int(data[4]) || len(values) != (int(getWord(data, 1))*bitsPerEntry+7)/8 {
		return nil, illegalValue
	}
	entries, failure := b.selectRange(data[:4], uint16(maxBitCount/bitsPerEntry))
	for index := range entries {
		entries[index] = getValue(values, index)
	}
	return data[:4], failure
}

func readIdentification(data []byte) ([]byte, exception) {
	const interfaceType, individualAccess, basicConformity = 0x0e, 4, 0x81
	if len(data) == 0 || data[0] != interfaceType {
		return nil, illegalFunction
	}
	if len(data) != 3 || data[1] == 0 || data[1] > individualAccess {
		return nil, illegalValue
	}
	first, end := int(data[2]), len(identificationObjects)
	switch {
	case data[1] == individualAccess && first >= end:
		return nil, illegalAddress
	case data[1] == individualAccess:
		end = first + 1
	case first >= end: // Stream access restarts at an unknown object.
		first = 0
	}
	reply := []byte{interfaceType, data[1], basicConformity, 0, 0, byte(end - first)}
	for id := first; id < end; id++ {
		reply = append(append(reply, byte(id), byte(len(identificationObjects[id]))), identificationObjects[id]...)
	}
	return reply, noException
}
