package smtp

import (
	"bufio"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/protocoltest"
)

func respondToInput(input protocol.Message) []protocol.Message {
	if !input.Has(protocol.Submit) {
		return nil
	}
	reply, found := map[string]string{"DATA": "354 go", "AUTH LOGIN": "334 a", "YQ==": "334 b", "AUTH CRAM-MD5": "334 PDE+"}[input.Command]
	if !found {
		reply = "250 ok"
	}
	return []protocol.Message{{Kind: KindReply, Flags: protocol.End, Data: []byte(reply + "\r\n")}}
}

var inputParser = protocoltest.StreamParser{Adapter: Adapter{}, Direction: protocol.Input, Respond: respondToInput}

func FuzzAccept(f *testing.F) {
	inputParser.Fuzz(f,
		"EHLO a\r\nAUTH LOGIN\r\nYQ==\r\nYg==\r\nDATA\r\na\r\n..\r\n.\rb\r\n.\r\nDATA\n.\nQUIT",
		"BDAT 6\r\nQUIT\r\nBDAT 0 LAST\r\nBDAT x\r\nBDAT 99999999999\r\nab")
}

func FuzzConnect(f *testing.F) {
	protocoltest.StreamParser{Adapter: Adapter{}, Direction: protocol.Output}.Fuzz(f, "220-a\r\n220 b\r\n250\n250-a\r\n250 [127.0.0.1]\r\n220 go\r\n\x16\x03")
}

func TestBodyIsRelayedByteForByte(t *testing.T) {
	text := "Subject: MiXed\r\n\r\n..\r\n.x\n\x00\xff" + strings.Repeat("QUJDZGVm\r\n", 20_000) + ".\r\n"
	for seed := range uint64(5) {
		inputs := protocoltest.JoinStreams(inputParser.ReadMessages(t, []byte("DATA\r\n"+text+"QUIT\r\n"), seed))
		if len(inputs) != 3 || string(inputs[1].Data) != text || inputs[1].Command != EndOfData || inputs[2].Command != "QUIT" {
			t.Fatalf("seed %d: %d inputs, or the body changed", seed, len(inputs))
		}
		if expected := protocol.Stream | protocol.Opaque | protocol.Submit; inputs[1].Flags != expected {
			t.Errorf("seed %d: body flags are %b, expected %b", seed, inputs[1].Flags, expected)
		}
	}
}

func TestLoginsAndRefusalsAreRecorded(t *testing.T) {
	stream := "AUTH LOGIN\r\nYQ==\r\nYg==\r\nAUTH PLAIN AGMAZA==\r\nAUTH CRAM-MD5\r\nZSAwMA==\r\n" + strings.Repeat("a", 1<<21) + "\r\n"
	host := &protocoltest.Host{}
	conn, _, err := Adapter{}.Accept(t.Context(), protocoltest.NewSocket([]byte(stream), 0), host)
	for replies := []protocol.Message{protocol.EndMarker(0)}; err == nil && conn.Write(replies...) == nil; {
		var input protocol.Message
		if input, err = conn.Read(); len(input.Data) > maxLineSize+len("\r\n") {
			t.Errorf("a line of %d bytes was relayed", len(input.Data))
		}
		replies = respondToInput(input)
	}
	expected := []event.Event{
		event.Login{Method: "login", User: "a", Credential: "b"},
		event.Login{Method: "plain", User: "c", Credential: "d"},
		event.Login{Method: "cram-md5", Credential: "PDE+ ZSAwMA=="},
		event.Refusal{Request: "line", Detail: "truncated to 12288 bytes"},
	}
	if actual := host.ListEvents(); !slices.Equal(actual, expected) {
		t.Errorf("events are %+v, expected %+v", actual, expected)
	}
}

func TestIdleSessionGetsTimeoutReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, socket := net.Pipe()
		conn, _, err := Adapter{}.Accept(t.Context(), socket, &protocoltest.Host{})
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			defer conn.Close()
			if _, err := conn.Read(); err == nil {
				t.Error("Read returned no error")
			}
		}()
		if reply, err := io.ReadAll(client); string(reply) != "421 4.4.2 web01 Error: timeout exceeded\r\n" {
			t.Errorf("the reply is %q, error %v", reply, err)
		}
	})
}

func TestRepliesShowTheAttackersAddress(t *testing.T) {
	socket := protocoltest.NewSocket([]byte("220 Hello [127.0.0.1]\r\n454 <a@[127.0.0.1]>\r\n"), 0)
	conn, err := Adapter{}.Connect(t.Context(), socket, protocol.Server{Binding: protocol.Binding{Source: netip.MustParseAddrPort("203.0.113.9:1")}})
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"220 Hello [203.0.113.9]\r\n", "454 <a@[127.0.0.1]>\r\n"} {
		if reply, err := conn.Read(); string(reply.Data) != expected {
			t.Errorf("the reply is %q, expected %q (error %v)", reply.Data, expected, err)
		}
	}
}

func TestOversizedReplyIsRefused(t *testing.T) {
	_, err := readReply(bufio.NewReader(strings.NewReader(strings.Repeat("250-a\r\n", maxReplySize))))
	if err == nil || !strings.Contains(err.Error(), "exceeds") {
		t.Errorf("the error is %v, expected the size limit", err)
	}
}
