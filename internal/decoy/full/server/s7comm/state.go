package s7comm

import (
	"encoding/json"
	"fmt"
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
