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

func (s *Server) listWritableTables() map[string]*bank {
	return map[string]*bank{"coils": &s.coils, "holding_registers": &s.holdingRegisters}
}

// ReadAreas implements memorydelta.Device. Each entry has two bytes.
func (s *Server) ReadAreas() map[string][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	areas := map[string][]byte{}
	for name, table := range s.listWritableTables() {
		areas[name] = table.encode()
	}
	return areas
}

// WriteArea implements memorydelta.Device.
func (s *Server) WriteArea(name string, offset int, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := s.listWritableTables()[name]
	contents := table.encode()
	copy(contents[offset:], data)
	_, _ = binary.Decode(contents, binary.BigEndian, table[:]) // the sizes are equal
}

func (b *bank) encode() []byte {
	contents, _ := binary.Append(nil, binary.BigEndian, b[:]) // the type has a fixed size
	return contents
}
