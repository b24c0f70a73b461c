package modbus

import (
	"reflect"
	"slices"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/protocoltest"
)

const readRequest = "\x00\x01\x00\x00\x00\x06\x01\x03\x00\x00\x00\x0a"

var sampleStreams = []string{readRequest + readRequest + readRequest[:9], readRequest + "\x00\x02\x00\x00\xff\xff\x01\x03"}

func FuzzAccept(f *testing.F) {
	protocoltest.StreamParser{Adapter: Adapter{}, Direction: protocol.Input}.Fuzz(f, sampleStreams...)
}

func FuzzConnect(f *testing.F) {
	protocoltest.StreamParser{Adapter: Adapter{}, Direction: protocol.Output}.Fuzz(f, sampleStreams...)
}

func TestUnparsableInputIsRelayedRaw(t *testing.T) {
	for _, rest := range []string{"GET / HTTP/1.0\r\n", "\x00\x02\x00\x00\xff\xff" + readRequest, readRequest[:9]} {
		inputs := protocoltest.StreamParser{Adapter: Adapter{}}.ReadMessages(t, []byte(readRequest+rest), 0)
		if len(inputs) != 2 || inputs[0].Command != "030000000a" || inputs[1].Kind != protocol.KindRaw || string(inputs[1].Data) != rest {
			t.Errorf("%q gives the inputs %+v", rest, inputs)
		}
	}
}

func TestLostOrLateReplyDoesNotShiftLaterReplies(t *testing.T) {
	var requests, replies []protocol.Message
	for id := range uint16(3) {
		requests = append(requests, NewRequest(id, 1, []byte{0x11}))
		replies = append(replies, NewReply(requests[id], []byte{0x11, byte(id)}))
	}
	conn, err := Adapter{}.Connect(t.Context(), protocoltest.NewSocket(slices.Concat(replies[1].Data, replies[0].Data, replies[2].Data), 0), protocol.Server{})
	if err != nil {
		t.Fatal(err)
	}
	if err := conn.Write(requests...); err != nil {
		t.Fatal(err)
	}
	late := protocol.Message{Kind: KindFrame, Data: replies[0].Data}
	for index, expected := range []protocol.Message{protocol.EndMarker(0), protocol.EndMarker(0), replies[1], late, replies[2]} {
		if actual, err := conn.Read(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("output %d is %+v, expected %+v (error %v)", index, actual, expected, err)
		}
	}
}

func TestRewriteRepairsLength(t *testing.T) {
	actual := Adapter{}.Rewrite(protocol.Input, NewRequest(7, 1, []byte{0x11}), func(value protocol.Value) []byte { return append(value.Data, "abcd"...) })
	if expected := NewRequest(7, 1, []byte{0x11, 0xab, 0xcd}); !slices.Equal(actual.Data, expected.Data) {
		t.Errorf("the frame is %x, expected %x", actual.Data, expected.Data)
	}
}
