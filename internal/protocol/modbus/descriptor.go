package modbus

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"time"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
)

func init() { snapshot.Register(Adapter{}) }

// readerPattern matches the Command of the functions that read values, counters, files or the identity.
var readerPattern = regexp.MustCompile(`^(0[1-47bc]|080000|1[148]|2b0e)`)

// Descriptor describes Modbus TCP.
var Descriptor = protocol.Descriptor{
	Name:               Name,
	NewAdapter:         func() protocol.Adapter { return Adapter{} },
	VisitEntry:         protocol.EntersAtFirstRequest,
	HasDeltas:          true,
	RunsNoAttackerCode: true,
	UnsupportedTimeout: time.Second,
	IsDeterministic:    func(protocol.Message) bool { return true }, // The state is the values that were written.
	IsReadOnlyRequest: func(input protocol.Message) bool {
		return !input.Has(protocol.Submit) || readerPattern.MatchString(input.Command)
	},
	BuildSubstitutes: protocol.SubstituteData(func(refused protocol.Message) []byte {
		return NewRequest(binary.BigEndian.Uint16(refused.Data), refused.Data[unitOffset], []byte{0}).Data
	}),
	IsSubstituteError: func(output protocol.Message) bool { return bytes.HasPrefix(GetPDU(output), []byte{0x80}) },
}
