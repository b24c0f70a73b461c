package s7comm

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

type savedState struct {
	Memory      map[string][]byte `json:"memory"`
	IsStopped   bool              `json:"stopped"`
	ClockOffset time.Duration     `json:"clock_offset"`
}

func (a memoryArea) formatKey() string { return fmt.Sprintf("%02x.%d", a.code, a.blockNumber) }

// MarshalBinary returns the memory, the operating mode and the clock.
func (s *Server) MarshalBinary() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := savedState{Memory: map[string][]byte{}, IsStopped: s.stopped, ClockOffset: s.clockOffset}
	for area, contents := range s.memory {
		state.Memory[area.formatKey()] = contents
	}
	return json.Marshal(state)
}

// UnmarshalBinary must precede Serve.
func (s *Server) UnmarshalBinary(data []byte) error {
	var state savedState
	err := json.Unmarshal(data, &state)
	s.stopped, s.clockOffset = state.IsStopped, state.ClockOffset
	for area, contents := range s.memory {
		copy(contents, state.Memory[area.formatKey()])
	}
	return err
}

var areasByName = map[string]memoryArea{"inputs": {areaInputs, 0}, "outputs": {areaOutputs, 0}, "flags": {areaFlags, 0}, "db1": {areaDataBlock, 1}}

// ReadAreas implements memorydelta.Device.
func (s *Server) ReadAreas() map[string][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	areas := map[string][]byte{}
	for name, area := range areasByName {
		areas[name] = slices.Clone(s.memory[area])
	}
	return areas
}

// WriteArea implements memorydelta.Device.
func (s *Server) WriteArea(name string, offset int, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copy(s.memory[areasByName[name]][offset:], data)
}
