package smtp

import (
	"bytes"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
)

func init() { snapshot.Register(Adapter{}) }

// Descriptor describes SMTP.
var Descriptor = protocol.Descriptor{
	Name:               Name,
	NewAdapter:         func() protocol.Adapter { return Adapter{} },
	VisitEntry:         protocol.EntersNever,
	RunsNoAttackerCode: true,
	IsDeterministic:    func(protocol.Message) bool { return true }, // The state is an envelope.
	BuildSubstitutes:   protocol.SubstituteData(buildFailingRequest),
	IsSubstituteError:  func(output protocol.Message) bool { return ParseReplyCode(output.Data) >= 500 },
}

// buildFailingRequest returns a line that is no command, and that fails a login.
func buildFailingRequest(refused protocol.Message) []byte {
	if refused.Kind != KindCommand || bytes.HasPrefix(bytes.ToUpper(refused.Data), []byte("BDAT")) {
		return nil
	}
	return []byte("X-\r\n")
}
