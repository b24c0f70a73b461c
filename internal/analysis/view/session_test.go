package view

import (
	"errors"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

func TestMissingEndIsMarked(t *testing.T) {
	session := recordSession(t)
	for lastSequence, isMarked := range map[uint64]bool{10: false, 12: true} {
		var output strings.Builder
		session.LastSequence = lastSequence
		if err := session.WriteTranscript(t.Context(), &output); err != nil || strings.Contains(output.String(), "! gap") != isMarked {
			t.Errorf("up to sequence %d, the error is %v and the transcript is\n%s", lastSequence, err, &output)
		}
	}
}

func TestMailInsideTLSAfterASpliceIsShownOrMarked(t *testing.T) {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})
	w, session := cluster.NewWriter("proxy-1"), Session{Log: cluster.NewReader(), ID: record.NewSessionID(), Protocol: smtp.Name}
	requireTranscript := func(expected ...string) {
		var output strings.Builder
		testenv.RequireNoError(t, errors.Join(w.Flush(t.Context()), session.WriteTranscript(t.Context(), &output)))
		for _, text := range expected {
			if strings.Count(output.String(), text) != 1 || strings.Contains(output.String(), "ciphertext") {
				t.Errorf("expected %q once in\n%s", text, &output)
			}
		}
	}
	stream := w.OpenStream(session.ID)
	for _, details := range []event.Event{event.Connect{Protocol: smtp.Name}, event.Splice{}, event.Secret{}} {
		stream.AppendEvent(details)
	}
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: protocol.KindRaw, Data: []byte("ciphertext")})
	requireTranscript("! 10 encrypted bytes")
	for _, input := range []protocol.Message{smtp.NewCommand([]byte("DATA\r\n")), {Kind: smtp.KindBody, Flags: protocol.Submit, Data: []byte("body\r\n.\r\n")}} {
		stream.AppendEvent(event.Message{Payload: protocol.AppendMessage(nil, input)})
		stream.AppendEvent(event.Command{Text: input.Command})
	}
	requireTranscript("> DATA", "+ body", "uploaded message.eml by mail: 6 bytes")
}
