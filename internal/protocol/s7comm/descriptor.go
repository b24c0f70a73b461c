package s7comm

import (
	"regexp"
	"time"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
)

func init() { snapshot.Register(Adapter{}) }

// These match the Command of a request.
var (
	// readerPattern matches the connection's setup and end, reads of variables, and the user
	// data functions that list blocks or read a status list or the clock.
	readerPattern = regexp.MustCompile(`^(e0|80|f0|04|000112....(430[1-3]|4401|4701))`)
	// userDataPattern matches all user data functions. Setting the clock stores an offset from the current time.
	userDataPattern = regexp.MustCompile(`^000112`)
)

// Descriptor describes S7comm.
var Descriptor = protocol.Descriptor{
	Name:               Name,
	NewAdapter:         func() protocol.Adapter { return Adapter{} },
	VisitEntry:         protocol.EntersAtFirstRequest,
	HasDeltas:          true,
	RunsNoAttackerCode: true,
	UnsupportedTimeout: time.Second,
	IsDeterministic: func(input protocol.Message) bool {
		return readerPattern.MatchString(input.Command) || !userDataPattern.MatchString(input.Command)
	},
	IsReadOnlyRequest: func(input protocol.Message) bool {
		return !input.Has(protocol.Submit) || readerPattern.MatchString(input.Command)
	},
	BuildSubstitutes:  protocol.SubstituteData(buildFailingRequest),
	IsSubstituteError: isErrorReply,
}

func buildFailingRequest(refused protocol.Message) []byte {
	if !refused.Has(protocol.Submit) {
		return nil
	}
	return NewRequest(PDU{Type: Job, Parameters: []byte{0xff}}.EncodeTPDU()).Data
}

func isErrorReply(output protocol.Message) bool {
	const dataHeaderSize = 3
	tpdu := GetTPDU(output)
	reply, isValid := DecodePDU(tpdu[min(dataHeaderSize, len(tpdu)):])
	return isValid && reply.Error != 0
}
