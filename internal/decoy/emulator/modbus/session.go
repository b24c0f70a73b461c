package modbus

import (
	"encoding/binary"
	"encoding/hex"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/modbus"
)

// Function codes that write.
const (
	writeCoil      = 0x05
	writeRegister  = 0x06
	writeCoils     = 0x0f
	writeRegisters = 0x10
)

const (
	exceptionFlag   = 0x80
	illegalFunction = 1
	illegalAddress  = 2
	illegalValue    = 3
	deviceBusy      = 6
)

const (
	addressSpaceSize = 1 << 16
	// requestSize covers a function code, an address, and a quantity or value.
	requestSize      = 5
	maxReadBitCount  = 2000
	maxWriteBitCount = 1968
)

type location struct {
	table   tableID
	address int
}

// session stores only the entries that it has written.
type session struct {
	*emulator
	written map[location]uint16
}

// Respond closes the connection at input that is not a frame, as devices do.
func (s *session) Respond(input protocol.Message) ([]protocol.Message, bool) {
	request := modbus.GetPDU(input)
	if request == nil {
		return nil, true
	}
	var pdu []byte
	var flags protocol.Flags
	switch function := request[0]; {
	case tableNames[tableID(function)] != "":
		pdu = s.readEntries(request)
	case function == writeCoil, function == writeRegister, function == writeCoils, function == writeRegisters:
		if pdu = s.writeEntries(request); pdu[0] == function {
			flags = protocol.Persistent
		}
	default:
		if pdu = s.replies[hex.EncodeToString(request)]; pdu == nil {
			pdu, flags = encodeException(request, deviceBusy), protocol.Unsupported
		}
	}
	reply := modbus.NewReply(input, pdu)
	reply.Flags |= flags
	return []protocol.Message{reply}, false
}

func encodeException(request []byte, code byte) []byte {
	return []byte{request[0] | exceptionFlag, code}
}

func decodeRange(request []byte) (address, quantity int) {
	return int(binary.BigEndian.Uint16(request[1:])), int(binary.BigEndian.Uint16(request[3:]))
}

// decodeEntry returns the entry at index of packed values.
func decodeEntry(id tableID, values []byte, index int) uint16 {
	if id.getEntryBitCount() == 1 {
		return uint16(values[index/8]>>(index%8)) & 1
	}
	return binary.BigEndian.Uint16(values[2*index:])
}

func (s *session) getEntry(id tableID, address int) uint16 {
	value, isWritten := s.written[location{id, address}]
	if initial := s.tables[id].values; !isWritten && 2*address+2 <= len(initial) {
		return binary.BigEndian.Uint16(initial[2*address:])
	}
	return value
}

func (s *session) readEntries(request []byte) []byte {
	if len(request) != requestSize {
		return encodeException(request, illegalValue)
	}
	id := tableID(request[0])
	address, quantity := decodeRange(request)
	bitCount := quantity * id.getEntryBitCount()
	if bitCount == 0 || bitCount > maxReadBitCount {
		return encodeException(request, illegalValue)
	}
	if address+quantity > s.tables[id].size {
		return encodeException(request, illegalAddress)
	}
	values := make([]byte, (bitCount+7)/8)
	for index := range quantity {
		if entry := s.getEntry(id, address+index); id.getEntryBitCount() > 1 {
			binary.BigEndian.PutUint16(values[2*index:], entry)
		} else if entry != 0 {
			values[index/8] |= 1 << (index % 8)
		}
	}
	return append([]byte{request[0], byte(len(values))}, values...)
}

func (s *session) writeEntries(request []byte) []byte {
	if len(request) < requestSize {
		return encodeException(request, illegalValue)
	}
	id := holdingRegisters
	if request[0] == writeCoil || request[0] == writeCoils {
		id = coils
	}
	address, quantity := decodeRange(request)
	var values []byte
	if request[0] == writeCoil || request[0] == writeRegister {
		const coilOn = 0xff00
		if value := quantity; len(request) == requestSize && (id != coils || value == 0 || value == coilOn) {
			values, quantity = request[3:], 1
		}
	} else if bitCount := quantity * id.getEntryBitCount(); bitCount <= maxWriteBitCount {
		if size := (bitCount + 7) / 8; len(request) == requestSize+1+size && int(request[requestSize]) == size {
			values = request[requestSize+1:]
		}
	}
	if len(values) == 0 {
		return encodeException(request, illegalValue)
	}
	if address+quantity > s.tables[id].size {
		return encodeException(request, illegalAddress)
	}
	for index := range quantity {
		s.written[location{id, address + index}] = decodeEntry(id, values, index)
	}
	return request[:requestSize]
}
