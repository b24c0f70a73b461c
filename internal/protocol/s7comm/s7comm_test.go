package s7comm

import (
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/protocoltest"
)

// sampleStream is a connection request, a job in two fragments, and text.
const sampleStream = "\x03\x00\x00\x0b\x06\xe0\x00\x00\x00\x01\x00" +
	"\x03\x00\x00\x0b\x02\xf0\x00\x32\x01\x00\x00" +
	"\x03\x00\x00\x0f\x02\xf0\x80\x00\x01\x00\x01\x00\x01\x29\xab" +
	"GET /"

func FuzzAccept(f *testing.F) {
	protocoltest.StreamParser{Adapter: Adapter{}, Direction: protocol.Input}.Fuzz(f, sampleStream)
}

func FuzzConnect(f *testing.F) {
	protocoltest.StreamParser{Adapter: Adapter{}, Direction: protocol.Output}.Fuzz(f, sampleStream)
}

func TestFragmentsFormOneExchange(t *testing.T) {
	expected := []protocol.Message{
		{Kind: KindPacket, Flags: protocol.Submit, Command: "e00000000100"},
		{Kind: KindPacket},
		{Kind: KindPacket, Flags: protocol.Continue | protocol.Submit, Command: "29ab"},
		{Kind: protocol.KindRaw, Flags: protocol.Stream | protocol.Interactive},
	}
	inputs := protocoltest.StreamParser{Adapter: Adapter{}}.ReadMessages(t, []byte(sampleStream), 0)
	if len(inputs) != len(expected) {
		t.Fatalf("inputs are %+v, expected %d", inputs, len(expected))
	}
	for index, input := range inputs {
		if input.Kind != expected[index].Kind || input.Flags != expected[index].Flags || input.Command != expected[index].Command {
			t.Errorf("input %d is %+v, expected %+v", index, input, expected[index])
		}
	}
}
