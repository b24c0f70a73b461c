package view

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/event"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

var connect = event.Connect{
	Protocol: "ssh", Persona: "web", Proxy: "proxy-1",
	Source: netip.MustParseAddrPort("198.51.100.7:4000"), Target: netip.MustParseAddrPort("203.0.113.1:22"),
}

func TestListSessions(t *testing.T) {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})
	w := cluster.NewWriter("proxy-1")
	attach, handoff := event.Attach{Tier: "cheap"}, event.Commit{Tier: "full", Cause: event.CauseHandoff}
	for index, events := range [][]event.Event{
		{connect, event.Close{}},
		{connect, attach, event.Commit{Tier: "cheap", Cause: event.CauseVote}},
		{connect, attach, event.HandoffBegin{}, event.HandoffAbort{}, event.Close{}},
		{event.Egress{}},
		{connect, attach, event.HandoffBegin{}, event.HandoffAbort{}, handoff},
		{connect, event.Attach{Tier: "full"}},
	} {
		stream := w.OpenStream(record.SessionID{1, byte(index)})
		for _, details := range events {
			stream.AppendEvent(details)
		}
	}
	if err := w.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	var actual []string
	err := ListSessions(t.Context(), cluster.NewReader(), func(summary Summary) error {
		actual = append(actual, fmt.Sprintf("%s %s open=%t", summary.Tier, summary.Handoff, summary.EndTime.IsZero()))
		return nil
	})
	expected := []string{"cheap none open=false", "cheap none open=true", "cheap aborted open=false", "full committed open=true", "full none open=true"}
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("sessions are %q, expected %q; error %v", actual, expected, err)
	}
}

func TestWriteTranscript(t *testing.T) {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})
	w, id := cluster.NewWriter("proxy-1"), record.NewSessionID()
	stream := w.OpenStream(id)
	stream.AppendEvent(connect)
	stream.AppendEvent(event.Secret{Data: []byte("key")})
	stream.AppendWire([]byte("ciphertext"))
	for range 2 {
		stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindData, Flags: protocol.Opaque, Data: make([]byte, 50_000)})
	}
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: "echo \x1b[2J"})
	w.OpenStream(record.NewSessionID()).AppendEvent(event.Egress{SessionID: id.String(), Action: "blocked"})
	stream.AppendMessage(protocol.Output, protocol.Message{Kind: shell.KindData, Data: []byte("one\r\n\r* closed\n")})
	stream.AppendEvent(event.HandoffAbort{Cause: "divergence", Diff: "-1\n+2\a\n"})
	if err := w.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	if err := WriteTranscript(t.Context(), &output, cluster.NewReader(), id, nil); err != nil {
		t.Fatal(err)
	}
	expected := `* ssh connection from 198.51.100.7:4000 to 203.0.113.1:22 (persona web, proxy proxy-1)
* data transfer: 100000 bytes received, 0 bytes sent
> echo \x1b[2J
* egress {"session_id":"` + id.String() + `","decoy":"","action":"blocked","protocol":"","destination":""}
< one
< \r* closed
* handoff aborted: divergence
| -1
| +2\a
`
	if actual := regexp.MustCompile(`(?m)^session .*\n|^[0-9:.]+ `).ReplaceAllString(output.String(), ""); actual != expected {
		t.Errorf("transcript is\n%s\nexpected\n%s", actual, expected)
	}
	if WriteTranscript(t.Context(), &output, cluster.NewReader(), record.NewSessionID(), nil) == nil {
		t.Error("an unknown session has a transcript")
	}
}
