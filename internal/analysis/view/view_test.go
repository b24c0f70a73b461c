package view

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

var connect = event.Connect{
	Protocol: "ssh", Persona: "web", Proxy: "proxy-1",
	Source: netip.MustParseAddrPort("198.51.100.7:4000"), Target: netip.MustParseAddrPort("203.0.113.1:22"),
}

// recordSession returns a session with an upload, hostile text and an aborted handoff.
func recordSession(t *testing.T) Session {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})
	w, id := cluster.NewWriter("proxy-1"), record.NewSessionID()
	stream := w.OpenStream(id)
	stream.AppendEvent(connect)
	stream.AppendEvent(event.Client{Properties: map[string]string{"version": "SSH-2.0-Go", "hassh": "ab", "hassh_algorithms": strings.Repeat("aes,", 99)}})
	stream.AppendEvent(event.Secret{Data: []byte("key")})
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: "cat >\x1b[2J; printf '\\n'"})
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindData, Flags: protocol.Opaque, Data: []byte("abc")})
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindEOF})
	w.OpenStream(record.NewSessionID()).AppendEvent(event.Egress{SessionID: id.String(), Action: "blocked", Protocol: "tcp", Destination: "203.0.113.9:80"})
	stream.AppendMessage(protocol.Output, protocol.Message{Kind: shell.KindData, Flags: protocol.Stream, Data: []byte("\x1b[1mone\n\x1b[6n\r* closed\n")})
	w.OpenStream(record.NewSessionID()).AppendEvent(event.Egress{SessionID: id.String(), Action: "blocked", Replay: true})
	stream.AppendEvent(event.Divergence{Decoy: "full-1", Diff: "-1\n+2\a\n"})
	stream.AppendEvent(event.HandoffAbort{Cause: "divergence", Command: "id\x1b", Diff: "-1\n+2\a\n"})
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindResize, Data: []byte(`{"columns": 4000000000, "rows": 30}`)})
	if err := w.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	return Session{Log: cluster.NewReader(), ID: id, Protocol: "ssh"}
}

func TestWriteTranscript(t *testing.T) {
	session := recordSession(t)
	var output strings.Builder
	if err := session.WriteTranscript(t.Context(), &output); err != nil {
		t.Fatal(err)
	}
	expected := `* ssh connection from 198.51.100.7:4000 to 203.0.113.1:22 (persona web, proxy proxy-1)
* client SSH-2.0-Go, hassh ab
> cat >‹\x1b›[2J; printf '\n'
* uploaded ‹\x1b›[2J by stdin: 3 bytes, SHA-256 ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad
* egress blocked: tcp to 203.0.113.9:80
< one
< ‹\x1b›[6n‹\r›* closed
* follower full-1 diverged
| -1
| +2‹\a›
* handoff aborted: divergence on: id‹\x1b›
`
	if actual := regexp.MustCompile(`(?m)^session .*\n|^[0-9:.]+ `).ReplaceAllString(output.String(), ""); actual != expected {
		t.Errorf("transcript is\n%s\nexpected\n%s", actual, expected)
	}
	if session.ID = record.NewSessionID(); session.WriteTranscript(t.Context(), &output) == nil {
		t.Error("an unknown session has a transcript")
	}
}

func TestReadFrames(t *testing.T) {
	var actual []string
	err := recordSession(t).ReadFrames(t.Context(), func(frame Frame) error {
		actual = append(actual, string(frame.Kind)+" "+frame.Text)
		return nil
	})
	expected := []string{
		"o \x1b[0;1;32m>\x1b[0;1m cat >‹\\x1b›[2J; printf '\\n'\x1b[0m\r\n", "o \x1b[1mone\r\n\r* closed\r\n",
		`m handoff aborted: divergence on: id‹\x1b›`, "r 300x30",
	}
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("frames are %q, expected %q; error %v", actual, expected, err)
	}
}
