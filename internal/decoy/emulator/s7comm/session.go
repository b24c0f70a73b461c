package s7comm

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"decoysplice/internal/decoy/memorydelta"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/s7comm"
)

const (
	functionRead  = 0x04
	functionWrite = 0x05
	functionSetup = 0xf0

	connectionHeaderSize = 7
	errorNoResources     = 0x8302
)

// The parameters of a status list read, and its data before the id and index.
var (
	statusParameters = []byte{0x00, 0x01, 0x12, 0x04, 0x11, 0x44, 0x01, 0x00}
	statusDataHeader = []byte{0xff, 0x09, 0x00, 0x04}
)

type session struct {
	*emulator
	*memorydelta.EmulatedMemory
	binding   protocol.Binding
	assembler s7comm.Assembler
	connected bool
	// pduSize is zero until the communication setup.
	pduSize int
	// handshake holds the connection request and the latest communication setup.
	handshake [2][]byte
}

// Respond closes the connection at a protocol violation, as a controller does.
func (s *session) Respond(input protocol.Message) ([]protocol.Message, bool) {
	tpdu := s7comm.GetTPDU(input)
	if tpdu == nil || s.connected != (tpdu[1] == s7comm.TypeData) {
		return nil, true
	}
	if !s.connected {
		s.handshake[0] = input.Data
		return s.confirmConnection(tpdu)
	}
	payload, complete := s.assembler.AddTPDU(tpdu)
	if !complete {
		return nil, false
	}
	request, ok := s7comm.DecodePDU(payload)
	if !ok || len(request.Parameters) == 0 || request.Type != s7comm.Job && request.Type != s7comm.UserData {
		return nil, true
	}
	var reply *s7comm.PDU
	var change *memorydelta.Range
	switch {
	case request.Type == s7comm.Job && request.Parameters[0] == functionSetup:
		reply = s.negotiatePDUSize(request)
	case s.pduSize == 0:
		return nil, true
	case len(payload) > s.pduSize:
	case request.Type == s7comm.UserData:
		reply = s.readStatusList(request)
	default:
		reply, change = s.accessMemory(request)
	}
	const dataHeaderSize = 3
	if reply == nil || len(reply.EncodeTPDU())-dataHeaderSize > s.pduSize {
		return refuseRequest(request), false
	}
	reply.Reference = request.Reference
	output := s7comm.NewReply(reply.EncodeTPDU())
	if change == nil {
		return []protocol.Message{output}, false
	}
	delta, isWithinQuota := s.CommitWrite(*change, protocol.Rendering{Setup: s.handshake[:], Request: s7comm.NewRequest(request.EncodeTPDU()).Data, Reply: output.Data})
	if !isWithinQuota {
		return refuseRequest(request), false
	}
	output.Flags |= protocol.Persistent
	return []protocol.Message{delta, output}, false
}

func refuseRequest(request s7comm.PDU) []protocol.Message {
	output := s7comm.NewReply(s7comm.PDU{Type: s7comm.Ack, Error: errorNoResources, Reference: request.Reference}.EncodeTPDU())
	output.Flags |= protocol.Unsupported
	return []protocol.Message{output}
}

func (s *session) confirmConnection(request []byte) ([]protocol.Message, bool) {
	if request[1] != s7comm.TypeConnectionRequest || len(request) < connectionHeaderSize || len(request) != int(request[0])+1 {
		return nil, true
	}
	s.connected = true
	confirm := slices.Clone(request)
	confirm[1], confirm[6] = s7comm.TypeConnectionConfirm, 0
	copy(confirm[2:], request[4:6])
	copy(confirm[4:], s.settings[keyReference])
	return []protocol.Message{s7comm.NewReply(confirm)}, false
}

func (s *session) negotiatePDUSize(request s7comm.PDU) *s7comm.PDU {
	const sizeOffset, minPDUSize = 6, 240
	learned := s.settings[keySetup]
	if len(request.Parameters) != len(learned) || len(request.Data) > 0 {
		return nil
	}
	size := min(max(binary.BigEndian.Uint16(request.Parameters[sizeOffset:]), minPDUSize), binary.BigEndian.Uint16(learned[sizeOffset:]))
	s.pduSize, s.handshake[1] = int(size), s7comm.NewRequest(request.EncodeTPDU()).Data
	return &s7comm.PDU{Type: s7comm.AckData, Parameters: binary.BigEndian.AppendUint16(slices.Clone(learned[:sizeOffset]), size)}
}

// decodePacket returns a PDU that does not alias packet.
func decodePacket(packet []byte) (s7comm.PDU, bool) {
	tpdu := s7comm.GetTPDU(protocol.Message{Kind: s7comm.KindPacket, Data: packet})
	if tpdu == nil {
		return s7comm.PDU{}, false
	}
	payload, _ := new(s7comm.Assembler).AddTPDU(tpdu)
	return s7comm.DecodePDU(payload)
}

func (s *session) readStatusList(request s7comm.PDU) *s7comm.PDU {
	selector, found := bytes.CutPrefix(request.Data, statusDataHeader)
	reply, learned := decodePacket(s.settings[statusPrefix+hex.EncodeToString(selector)])
	if !found || !learned || !bytes.Equal(request.Parameters, statusParameters) {
		return nil
	}
	const recordsOffset = 12
	if bytes.HasPrefix(selector, []byte{0x00, 0x1c}) && len(reply.Data) > recordsOffset {
		s.applyIdentity(reply.Data[recordsOffset:])
	}
	return &reply
}

// applyIdentity makes the component list differ between public addresses: the
// station name is the host name, and the serial number ends in the last digits
// of the boot time.
func (s *session) applyIdentity(records []byte) {
	const recordSize, maxNameSize, stationName, serialNumber = 34, 24, 1, 5
	for ; len(records) >= recordSize; records = records[recordSize:] {
		switch text := records[2:recordSize]; binary.BigEndian.Uint16(records) {
		case stationName:
			clear(text)
			copy(text[:maxNameSize], s.binding.Hostname)
		case serialNumber:
			number := uint64(s.binding.BootTime.Unix())
			for index, character := range slices.Backward(text) {
				if character >= '0' && character <= '9' {
					text[index], number = '0'+byte(number%10), number/10
				}
			}
		}
	}
}
