// Package modbus is the Modbus TCP device of the bundled full machine. It
// shares no parsing or reply logic with the emulator.
package modbus

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"

	"decoysplice/internal/protocol"
)

const addressCount = 1000

// bank holds one table. A coil or discrete input is 0 or 1.
type bank [addressCount]uint16

// Server is the device of one slot. It answers for every unit id, and its
// connections share its tables.
type Server struct {
	mutex                   sync.Mutex
	coils, holdingRegisters bank
	// inputs serves as both discrete inputs and input registers, which stay zero.
	inputs bank
}

// New returns a device whose tables are zero.
func New(protocol.Binding) *Server { return &Server{} }

type header struct {
	TransactionID, ProtocolID, Length uint16
}

// Serve runs one session on conn and closes it, also at an invalid header.
func (s *Server) Serve(conn net.Conn) error {
	defer conn.Close()
	err := s.serveRequests(bufio.NewReader(conn), conn)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

func (s *Server) serveRequests(reader io.Reader, writer io.Writer) error {
	const minLength, maxLength = 2, 254
	for {
		var current header
		if err := binary.Read(reader, binary.BigEndian, &current); err != nil {
			return err
		}
		if current.ProtocolID != 0 || current.Length < minLength || current.Length > maxLength {
			return nil
		}
		request := make([]byte, current.Length)
		if _, err := io.ReadFull(reader, request); err != nil {
			return err
		}
		unit, function := request[0], request[1]
		data, failure := s.runFunction(function, request[2:])
		if failure != noException {
			function, data = function|0x80, []byte{byte(failure)}
		}
		current.Length = uint16(minLength + len(data))
		reply, err := binary.Append(nil, binary.BigEndian, current)
		if err != nil {
			return err
		}
		if _, err := writer.Write(append(append(reply, unit, function), data...)); err != nil {
			return err
		}
	}
}
