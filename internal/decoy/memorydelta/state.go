package memorydelta

import "decoysplice/internal/protocol"

// Device has writable areas of fixed sizes.
type Device interface {
	// ReadAreas returns contents that the caller does not modify.
	ReadAreas() Areas
	// WriteArea is given a range within an area.
	WriteArea(name string, offset int, data []byte)
}

// State implements decoy.State for one connection to a Device.
type State struct {
	device   Device
	expected overlay
}

// NewState expects the contents that device has now. No write may modify those.
func NewState(device Device) *State {
	return &State{device: device, expected: overlay{initial: device.ReadAreas()}}
}

func (s *State) expectRange(operations []byte) (Range, error) {
	change, err := decodeRange(operations)
	if err == nil {
		err = s.expected.writeRange(change)
	}
	return change, err
}

// ApplyDelta implements decoy.State.
func (s *State) ApplyDelta(delta protocol.Delta) error {
	change, err := s.expectRange(delta.Operations)
	if err == nil {
		s.device.WriteArea(change.Area, change.Offset, change.Data)
	}
	return err
}

// ExpectDelta implements decoy.State.
func (s *State) ExpectDelta(operations []byte) error {
	_, err := s.expectRange(operations)
	return err
}

// DescribeDifference implements decoy.State.
func (s *State) DescribeDifference() (string, error) {
	return s.expected.describeDifference(s.device.ReadAreas()), nil
}
