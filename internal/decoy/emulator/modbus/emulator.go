// Package modbus is the cheap Modbus TCP decoy.
//
// Persona.Services["modbus"] has these keys, where TABLE is one of tableNames:
//
//	TABLE.size     the number of addresses
//	TABLE.values   the leading initial values, two bytes each, in hexadecimal
//	reply.PDU      the reply PDU to a request PDU, both in hexadecimal
package modbus

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/memorydelta"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/modbus"
)

const (
	sizeSuffix   = ".size"
	valuesSuffix = ".values"
	replyPrefix  = "reply."
)

// tableID identifies a table. It is the function code that reads the table.
type tableID byte

const (
	coils tableID = iota + 1
	discreteInputs
	holdingRegisters
	inputRegisters
)

var tableNames = map[tableID]string{
	coils: "coils", discreteInputs: "discrete_inputs", holdingRegisters: "holding_registers", inputRegisters: "input_registers",
}

// getEntryBitCount returns the width of one entry of the table.
func (id tableID) getEntryBitCount() int {
	if id <= discreteInputs {
		return 1
	}
	return 16
}

type emulator struct {
	tables memorydelta.Areas
	// replies is keyed by the request PDU in hexadecimal.
	replies map[string][]byte
}

// New returns the emulator of a persona.
func New(profile *persona.Persona) (decoy.Emulator, error) {
	settings := profile.Services[modbus.Name]
	refuseKey := func(key string) error {
		return fmt.Errorf("persona %s: Modbus key %q has the invalid value %.40q", profile.Name, key, settings[key])
	}
	created := &emulator{tables: memorydelta.Areas{}, replies: map[string][]byte{}}
	for _, name := range tableNames {
		size, err := strconv.ParseUint(cmp.Or(settings[name+sizeSuffix], "1000"), 10, 32)
		if err != nil || size > addressSpaceSize {
			return nil, refuseKey(name + sizeSuffix)
		}
		values, err := hex.DecodeString(settings[name+valuesSuffix])
		if err != nil {
			return nil, refuseKey(name + valuesSuffix)
		}
		created.tables[name] = make([]byte, entrySize*size)
		copy(created.tables[name], values)
	}
	for key, value := range settings {
		if request, found := strings.CutPrefix(key, replyPrefix); found {
			reply, err := hex.DecodeString(value)
			if err != nil || len(reply) == 0 {
				return nil, refuseKey(key)
			}
			created.replies[request] = reply
		}
	}
	return created, nil
}

func (e *emulator) Open(binding protocol.Binding) (protocol.Conn, error) {
	return decoy.NewConn(&session{e, memorydelta.NewEmulatedMemory(e.tables, binding)}, protocol.EndMarker(0)), nil
}
