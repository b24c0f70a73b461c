package modbus

import "encoding/binary"

// MarshalBinary returns the writable tables.
func (s *Server) MarshalBinary() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return binary.Append(nil, binary.BigEndian, [2]bank{s.coils, s.holdingRegisters})
}

// UnmarshalBinary must precede Serve.
func (s *Server) UnmarshalBinary(data []byte) error {
	var tables [2]bank
	_, err := binary.Decode(data, binary.BigEndian, &tables)
	s.coils, s.holdingRegisters = tables[0], tables[1]
	return err
}
