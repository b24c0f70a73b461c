package s7comm

import (
	"bytes"
	"encoding/binary"

	"decoysplice/internal/protocol"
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

type location struct {
	area    areaID
	address int
}

// accessMemory returns nil unless request reads or writes one range of bytes in
// a learned area. Memory starts at zero.
func (s *session) accessMemory(request s7comm.PDU) (*s7comm.PDU, protocol.Flags) {
	const itemSize = 8
	function := request.Parameters[0]
	item, found := bytes.CutPrefix(request.Parameters[1:], byteRangeHeader)
	if !found || len(item) != itemSize || function != functionRead && function != functionWrite {
		return nil, 0
	}
	count, area, bitAddress := int(binary.BigEndian.Uint16(item)), areaID(item[2:5]), int(binary.BigEndian.Uint32(item[4:])&0xffffff)
	areaSize := s.settings[sizePrefix+areaNames[area]]
	if len(areaSize) != 2 || count == 0 || bitAddress%8 != 0 {
		return nil, 0
	}
	start := bitAddress / 8
	inRange := start+count <= int(binary.BigEndian.Uint16(areaSize))
	reply := &s7comm.PDU{Type: s7comm.AckData, Parameters: request.Parameters[:2]}
	switch {
	case function == functionRead && inRange:
		reply.Data = binary.BigEndian.AppendUint16([]byte{itemOK, transportByte}, uint16(8*count))
		for offset := range count {
			reply.Data = append(reply.Data, s.written[location{area, start + offset}])
		}
	case function == functionRead:
		reply.Data = []byte{itemOutOfRange, 0, 0, 0}
	case !inRange:
		reply.Data = []byte{itemOutOfRange}
	default:
		contents, found := bytes.CutPrefix(request.Data, binary.BigEndian.AppendUint16([]byte{0, transportByte}, uint16(8*count)))
		if !found || len(contents) != count {
			return nil, 0
		}
		for offset, value := range contents {
			s.written[location{area, start + offset}] = value
		}
		reply.Data = []byte{itemOK}
		return reply, protocol.Persistent
	}
	return reply, 0
}
