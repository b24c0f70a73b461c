// Package s7comm is the cheap S7 decoy. It answers the connection setup, learned
// status lists, and reads and writes of one range of bytes.
//
// Persona.Services["s7comm"] has these keys, all with hexadecimal values:
//
//	reference       the source reference of the connection confirm
//	setup           the parameters of the reply to the communication setup
//	status.IIIIXXXX the reply packet for the status list with id IIII and index XXXX
//	size.AREA       the size in bytes of inputs, outputs, flags or db1
package s7comm

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/memorydelta"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/s7comm"
)

const (
	keyReference = "reference"
	keySetup     = "setup"
	statusPrefix = "status."
	sizePrefix   = "size."
)

type emulator struct {
	settings map[string][]byte
	// areas is the initial memory, which is zero.
	areas memorydelta.Areas
}

// New returns the emulator of a persona.
func New(profile *persona.Persona) (decoy.Emulator, error) {
	settings := map[string][]byte{keyReference: {0x44, 0x31}, keySetup: {functionSetup, 0, 0, 1, 0, 1, 0x01, 0xe0}}
	for key, text := range profile.Services[s7comm.Name] {
		value, err := hex.DecodeString(text)
		if standard, hasDefault := settings[key]; err != nil || hasDefault && len(value) != len(standard) {
			return nil, fmt.Errorf("persona %s: S7 key %q has the invalid value %.40q", profile.Name, key, text)
		}
		settings[key] = value
	}
	areas := memorydelta.Areas{}
	for _, name := range areaNames {
		if size := settings[sizePrefix+name]; len(size) == 2 {
			areas[name] = make([]byte, binary.BigEndian.Uint16(size))
		}
	}
	return &emulator{settings: settings, areas: areas}, nil
}

func (e *emulator) Open(binding protocol.Binding) (protocol.Conn, error) {
	return decoy.NewConn(&session{emulator: e, binding: binding, EmulatedMemory: memorydelta.NewEmulatedMemory(e.areas, binding)}, protocol.EndMarker(0)), nil
}
