package modbus

import (
	"encoding/binary"
	"encoding/hex"

	"decoysplice/internal/decoy/memorydelta"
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
	// entrySize is the size of a coil or a register in its memory area.
	entrySize = 2
	// requestSize covers a function code, an address, and a quantity or value.
	requestSize      = 5
	maxReadBitCount  = 2000
	maxWriteBitCount = 1968
)

type session struct {
	*emulator
	*memorydelta.EmulatedMemory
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
		var change memorydelta.Range
		if pdu, change = s.parseWrite(request); pdu[0] == function {
			return s.commitWrite(input, pdu, change), false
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

func (s *session) commitWrite(input protocol.Message, pdu []byte, change memorydelta.Range) []protocol.Message {
	reply := modbus.NewReply(input, pdu)
	delta, isWithinQuota := s.CommitWrite(change, protocol.Rendering{Request: input.Data, Reply: reply.Data})
	if !isWithinQuota {
		reply = modbus.NewReply(input, encodeException(pdu, deviceBusy))
		reply.Flags |= protocol.Unsupported
		return []protocol.Message{reply}
	}
	reply.Flags |= protocol.Persistent
	return []protocol.Message{delta, reply}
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

func (s *session) getTableSize(id tableID) int { return len(s.GetArea(tableNames[id])) / entrySize }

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
	if address+quantity > s.getTableSize(id) {
		return encodeException(request, illegalAddress)
	}
	values := make([]byte, (bitCount+7)/8)
	entries := s.GetArea(tableNames[id])[entrySize*address:]
	for index := range quantity {
		if entry := binary.BigEndian.Uint16(entries[entrySize*index:]); id.getEntryBitCount() > 1 {
			binary.BigEndian.PutUint16(values[2*index:], entry)
		} else if entry != 0 {
			values[index/8] |= 1 << (index % 8)
		}
	}
	return append([]byte{request[0], byte(len(values))}, values...)
}

// parseWrite returns the reply to request and, unless that is an exception, its change.
func (s *session) parseWrite(request []byte) (reply []byte, change memorydelta.Range) {
	if len(request) < requestSize {
		return encodeException(request, illegalValue), change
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
		return encodeException(request, illegalValue), change
	}
	if address+quantity > s.getTableSize(id) {
		return encodeException(request, illegalAddress), change
	}
	change = memorydelta.Range{Area: tableNames[id], Offset: entrySize * address}
	for index := range quantity {
		change.Data = binary.BigEndian.AppendUint16(change.Data, decodeEntry(id, values, index))
	}
	return request[:requestSize], change
}
