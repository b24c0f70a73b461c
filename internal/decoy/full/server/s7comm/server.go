// Package s7comm is the S7-400 controller of the bundled full machine. It
// shares no parsing or reply logic with the emulator.
package s7comm

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/protocol"
)

// Server is the controller of one slot. Its connections share its memory and
// its operating mode.
type Server struct {
	binding protocol.Binding

	mutex       sync.Mutex
	memory      map[memoryArea][]byte
	stopped     bool
	clockOffset time.Duration
}

// New returns a running controller whose memory is zero.
func New(binding protocol.Binding) *Server {
	return &Server{binding: binding, memory: newMemory()}
}

// session is the state of one connection.
type session struct {
	*Server
	connected bool
	// pduSize is zero until the communication setup.
	pduSize   int
	fragments []byte
}

// Serve runs one session on conn and closes it, also at a protocol violation.
func (s *Server) Serve(conn net.Conn) error {
	defer conn.Close()
	err := (&session{Server: s}).servePackets(bufio.NewReader(conn), conn)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

func getWord(data []byte, offset int) int { return int(binary.BigEndian.Uint16(data[offset:])) }

func encodeWords(words ...int) []byte {
	var data []byte
	for _, word := range words {
		data = binary.BigEndian.AppendUint16(data, uint16(word))
	}
	return data
}

func (s *session) servePackets(reader io.Reader, writer io.Writer) error {
	const packetMagic, headerSize, minTPDUSize, maxTPDUSize = 0x0300, 4, 3, 2048
	for header := make([]byte, headerSize); ; {
		if _, err := io.ReadFull(reader, header); err != nil {
			return err
		}
		size := getWord(header, 2) - headerSize
		if getWord(header, 0) != packetMagic || size < minTPDUSize || size > maxTPDUSize {
			return nil
		}
		tpdu := make([]byte, size)
		if _, err := io.ReadFull(reader, tpdu); err != nil {
			return err
		}
		reply, ok := s.handleTPDU(tpdu)
		if !ok {
			return nil
		}
		if reply == nil {
			continue
		}
		if _, err := writer.Write(append(encodeWords(packetMagic, headerSize+len(reply)), reply...)); err != nil {
			return err
		}
	}
}

// handleTPDU returns the reply, if there is one, and whether the session goes on.
func (s *session) handleTPDU(tpdu []byte) (reply []byte, ok bool) {
	const (
		connectionRequest, connectionConfirm, data = 0xe0, 0xd0, 0xf0
		requestHeaderSize, sourceReference         = 7, 0x4431
		lastFragment, maxRequestSize               = 0x80, 4096
	)
	switch {
	case tpdu[1] == connectionRequest && !s.connected && len(tpdu) >= requestHeaderSize && int(tpdu[0]) == len(tpdu)-1:
		s.connected = true
		return slices.Concat([]byte{tpdu[0], connectionConfirm}, tpdu[4:6], encodeWords(sourceReference), []byte{0}, tpdu[requestHeaderSize:]), true
	case tpdu[1] != data || !s.connected:
		return nil, false
	}
	s.fragments = append(s.fragments, tpdu[3:]...)
	if tpdu[2]&lastFragment == 0 {
		return nil, len(s.fragments) <= maxRequestSize
	}
	reply, s.fragments = s.handlePDU(s.fragments), nil
	return append([]byte{2, data, lastFragment}, reply...), reply != nil
}

// The first word of an S7 header: the protocol id and the PDU type.
const (
	job      = 0x3201
	ack      = 0x3202
	ackData  = 0x3203
	userData = 0x3207
)

// Error classes and codes of a header.
const (
	errorNotImplemented = 0x8104
	errorPDUSize        = 0x8500
)

const setupCommunication = 0xf0

// handlePDU returns the reply to request, or nil if request is malformed.
func (s *session) handlePDU(request []byte) []byte {
	const headerSize = 10
	if len(request) <= headerSize || getWord(request, 6) == 0 || len(request) != headerSize+getWord(request, 6)+getWord(request, 8) {
		return nil
	}
	pduType, reference := getWord(request, 0), getWord(request, 4)
	parameters, data := request[headerSize:][:getWord(request, 6)], request[headerSize:][getWord(request, 6):]
	if pduType != job && pduType != userData || s.pduSize == 0 && (pduType != job || parameters[0] != setupCommunication) {
		return nil
	}
	refusal := func(code int) []byte { return encodeWords(ack, 0, reference, 0, 0, code) }
	if s.pduSize > 0 && len(request) > s.pduSize {
		return refusal(errorPDUSize)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var header []byte
	if pduType == job {
		parameters, data = s.runJob(parameters, data)
		header = encodeWords(ackData, 0, reference, len(parameters), len(data), 0)
	} else {
		parameters, data = s.runUserData(parameters, data)
		header = encodeWords(userData, 0, reference, len(parameters), len(data))
	}
	switch reply := slices.Concat(header, parameters, data); {
	case parameters == nil:
		return refusal(errorNotImplemented)
	case len(reply) > s.pduSize:
		return refusal(errorPDUSize)
	default:
		return reply
	}
}

// runJob returns nil parameters for an unknown or malformed function.
func (s *session) runJob(parameters, data []byte) (replyParameters, replyData []byte) {
	const readVariables, writeVariables, invokeProgram, stop = 0x04, 0x05, 0x28, 0x29
	const setupSize, minPDUSize, maxPDUSize = 8, 240, 480
	switch function := parameters[0]; function {
	case setupCommunication:
		if len(parameters) == setupSize {
			s.pduSize = min(max(getWord(parameters, 6), minPDUSize), maxPDUSize)
			return encodeWords(setupCommunication<<8, 1, 1, s.pduSize), nil
		}
	case readVariables:
		if items := s.resolveItems(parameters); items != nil {
			return parameters[:2], readItems(items)
		}
	case writeVariables:
		if items := s.resolveItems(parameters); items != nil {
			return parameters[:2], writeItems(items, data)
		}
	case invokeProgram, stop:
		s.stopped = function == stop
		return parameters[:1], nil
	}
	return nil, nil
}
