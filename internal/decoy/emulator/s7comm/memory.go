package s7comm

import (
	"bytes"
	"encoding/binary"

	"decoysplice/internal/decoy/memorydelta"
	"decoysplice/internal/protocol/s7comm"
)

const (
	itemOK         = 0xff
	itemOutOfRange = 0x05
	transportByte  = 0x04
)

// areaID is the data block number and the area code of an S7ANY address.
type areaID [3]byte

var areaNames = map[areaID]string{{0, 0, 0x81}: "inputs", {0, 0, 0x82}: "outputs", {0, 0, 0x83}: "flags", {0, 1, 0x84}: "db1"}

// byteRangeHeader follows the function code: one S7ANY item of type BYTE. The
// byte count, the areaID and the address in bits come next.
var byteRangeHeader = []byte{1, 0x12, 0x0a, 0x10, 0x02}

// accessMemory returns nil unless request reads or writes one range of bytes in
// a learned area. change is the effect of a write, which the caller commits.
func (s *session) accessMemory(request s7comm.PDU) (reply *s7comm.PDU, change *memorydelta.Range) {
	const itemSize = 8
	function := request.Parameters[0]
	item, found := bytes.CutPrefix(request.Parameters[1:], byteRangeHeader)
	if !found || len(item) != itemSize || function != functionRead && function != functionWrite {
		return nil, nil
	}
	count, area, bitAddress := int(binary.BigEndian.Uint16(item)), areaID(item[2:5]), int(binary.BigEndian.Uint32(item[4:])&0xffffff)
	memory := s.GetArea(areaNames[area])
	if memory == nil || count == 0 || bitAddress%8 != 0 {
		return nil, nil
	}
	start := bitAddress / 8
	inRange := start+count <= len(memory)
	reply = &s7comm.PDU{Type: s7comm.AckData, Parameters: request.Parameters[:2]}
	switch {
	case function == functionRead && inRange:
		reply.Data = binary.BigEndian.AppendUint16([]byte{itemOK, transportByte}, uint16(8*count))
		reply.Data = append(reply.Data, memory[start:][:count]...)
	case function == functionRead:
		reply.Data = []byte{itemOutOfRange, 0, 0, 0}
	case !inRange:
		reply.Data = []byte{itemOutOfRange}
	default:
		contents, found := bytes.CutPrefix(request.Data, binary.BigEndian.AppendUint16([]byte{0, transportByte}, uint16(8*count)))
		if !found || len(contents) != count {
			return nil, nil
		}
		reply.Data = []byte{itemOK}
		return reply, &memorydelta.Range{Area: areaNames[area], Offset: start, Data: contents}
	}
	return reply, nil
}
