package generic

import (
	"errors"
	"io"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/protocoltest"
)

var (
	redisFrame  = Frame{Type: FrameLine, ByteCount: `^\$(\d+)$`, ElementCount: `^\*(\d+)$`}
	lengthFrame = Frame{Type: FrameLengthPrefix, LengthOffset: 1, LengthSize: 2, LittleEndian: true, LengthAdjustment: 1}
)

// samples lists the frames of both directions and the commands of the requests.
var samples = []struct {
	framing                     Framing
	requests, commands, replies []string
}{
	{
		framing:  Framing{Request: redisFrame, Reply: redisFrame},
		requests: []string{"PING\r\n", "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$6\r\n*1\r\n$1\r\n"},
		commands: []string{"PING", "SET k *1\r\n$1"},
		replies:  []string{"+PONG\r\n", "$-1\r\n", "$0\r\n\r\n", "*0\r\n", "*2\r\n*1\r\n:1\r\n$2\r\n\r\n\r\n"},
	},
	{
		framing:  Framing{Greeting: true, Request: Frame{Type: FrameLine, Telnet: true}, Reply: Frame{Type: FramePrompt, Prompt: `(login|Password): |^[#$] `}},
		requests: []string{"\xff\xfd\x0a\xff\xfa\x1f\x00\x0a\xff\xff\xff\xf0roox\x7ft\r\x00", "ls\r\n"},
		commands: []string{"root", "ls"},
		replies:  []string{"\xff\xfb\x01\r\nweb01 login: ", "root\r\nPassword: ", "a # b\r\n# "},
	},
	{
		framing:  Framing{Greeting: true, Request: Frame{Type: FrameLine}, Reply: Frame{Type: FrameLine, Continuation: `^(\d{3}-| )`}},
		requests: []string{"FEAT\r\n", "\n"},
		commands: []string{"FEAT", ""},
		replies:  []string{"220 ready\r\n", "211-Features\r\n SIZE\r\n211 End\r\n"},
	},
	{
		framing:  Framing{Request: lengthFrame, Reply: lengthFrame},
		requests: []string{"a\x02\x00bcd", "e\x00\x00f"},
		commands: []string{"610200626364", "65000066"},
		replies:  []string{"a\x00\x01" + strings.Repeat("b", 257), "c\x00\x00d"},
	},
}

func TestFramesAndCommands(t *testing.T) {
	for _, sample := range samples {
		if err := sample.framing.Validate(); err != nil {
			t.Fatal(err)
		}
		for direction, expected := range [][]string{protocol.Input: sample.requests, protocol.Output: sample.replies} {
			parser := protocoltest.StreamParser{Adapter: New(sample.framing), Direction: protocol.Direction(direction)}
			var frames, commands []string
			for _, message := range parser.ReadMessages(t, []byte(strings.Join(expected, "")), 0) {
				if message.Kind == KindData && message.Has(protocol.Submit|protocol.End) {
					frames, commands = append(frames, string(message.Data)), append(commands, message.Command)
				}
			}
			if !slices.Equal(frames, expected) || parser.Direction == protocol.Input && !slices.Equal(commands, sample.commands) {
				t.Errorf("frames are %q with the commands %q, expected %q", frames, commands, expected)
			}
		}
	}
}

func FuzzFraming(f *testing.F) {
	for _, sample := range samples {
		for seed := range uint64(25) {
			f.Add([]byte(strings.Join(sample.requests, "")), seed+1)
			f.Add([]byte(strings.Join(sample.replies, "")), seed+1)
		}
	}
	adapters := []protocol.Adapter{Raw{}}
	for _, sample := range samples {
		adapters = append(adapters, New(sample.framing))
	}
	f.Fuzz(func(t *testing.T, stream []byte, seed uint64) {
		for _, current := range adapters {
			if expected, actual := readRequests(t, current, stream, 0), readRequests(t, current, stream, seed); !reflect.DeepEqual(expected, actual) {
				t.Fatalf("seed %d on %q:\nexpected %+v\nactual   %+v", seed, stream, expected, actual)
			}
			protocoltest.StreamParser{Adapter: current, Direction: protocol.Output}.CheckSplit(t, stream, seed)
		}
	})
}

func TestLongRequestIsPassedOnInPieces(t *testing.T) {
	request := "$3000000\r\n" + strings.Repeat("a", 3_000_000) + "\r\n"
	inputs := protocoltest.StreamParser{Adapter: New(samples[0].framing)}.ReadMessages(t, []byte(request), 0)
	for index, input := range inputs {
		if input.Has(protocol.Continue) != (index > 0) || input.Has(protocol.Submit) != (index == len(inputs)-1) {
			t.Errorf("piece %d of %d has the flags %b", index, len(inputs), input.Flags)
		}
	}
	if joined := protocoltest.JoinStreams(inputs)[0]; string(joined.Data) != request || len(joined.Command) != maxCommandSize {
		t.Errorf("the request has %d bytes and its command %d", len(joined.Data), len(joined.Command))
	}
}

func TestRawRelaysBothDirectionsAcrossHalfClose(t *testing.T) {
	server := protocoltest.Listen(t, func(socket net.Conn) error {
		request, err := io.ReadAll(socket)
		if err == nil {
			_, err = socket.Write(append(request, '!'))
		}
		return err
	})
	relay := protocoltest.StartRelay(t, Raw{}, &protocoltest.Host{}, protocoltest.NewOpener(Raw{}, "tcp", server))
	if reply := protocoltest.SendAll(t, relay, []byte("\x00\xff")); string(reply) != "\x00\xff!" {
		t.Errorf("the reply is %q", reply)
	}
}

func TestValidateNamesTheSetting(t *testing.T) {
	for cause, reply := range map[string]Frame{
		`type "json"`:  {Type: "json"},
		"length_size":  {Type: FrameLengthPrefix},
		"end anchor":   {Type: FramePrompt, Prompt: `(# $|> )`},
		"has no group": {Type: FrameLine, ByteCount: `\d+`},
		"continuation": {Type: FrameLine, Continuation: `(`},
	} {
		if err := (Framing{Request: redisFrame, Reply: reply}).Validate(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("the error is %v, expected %q", err, cause)
		}
	}
}

// readRequests joins the pieces of each request, including the LF or NUL that follows its CR in a later read.
func readRequests(t *testing.T, current protocol.Adapter, stream []byte, seed uint64) []protocol.Message {
	var inputs []protocol.Message
	for _, input := range (protocoltest.StreamParser{Adapter: current}).ReadMessages(t, stream, seed) {
		if last := len(inputs) - 1; last >= 0 && inputs[last].Has(protocol.Submit) && input.Has(protocol.Continue) {
			if !strings.HasSuffix(string(inputs[last].Data), "\r") || !slices.Contains([]string{"\n", "\x00"}, string(input.Data)) {
				t.Fatalf("%q continues the submitted request %q, expected only LF or NUL after CR", input.Data, inputs[last].Data)
			}
			inputs[last].Data = slices.Concat(inputs[last].Data, input.Data)
		} else {
			inputs = append(inputs, input)
		}
	}
	return protocoltest.JoinStreams(inputs)
}

func TestRequestWithoutLineFeedIsSubmitted(t *testing.T) {
	for _, test := range []struct {
		sampleIndex int
		stream      string
		expected    []string
	}{
		{1, "add a\r", []string{"add a"}},
		{1, "add a\radd b\r\x00\r\nadd c\n", []string{"add a", "add b", "", "add c"}},
		{1, "add a\r\nadd b", []string{"add a", "last add b"}},
		{1, "\xff\xfd\x01", nil},
		{2, "FEAT\r\nDELE a", []string{"FEAT", "last DELE a"}},
		{0, "*2\r\n$3\r\nDEL\r\n$1\r\nk", []string{"last DEL k"}},
		{3, "a\x02\x00b", nil},
	} {
		for seed := range uint64(25) {
			var commands []string
			var relayed []byte
			for _, input := range readRequests(t, New(samples[test.sampleIndex].framing), []byte(test.stream), seed) {
				if relayed = append(relayed, input.Data...); isLastLine(input) {
					input.Command = "last " + input.Command
				}
				if input.Has(protocol.Submit) {
					commands = append(commands, input.Command)
				}
			}
			if !slices.Equal(commands, test.expected) || string(relayed) != test.stream {
				t.Fatalf("seed %d relays %q as %q with the commands %q, expected %q", seed, test.stream, relayed, commands, test.expected)
			}
		}
	}
}

func TestLastLineIsRepeatedWithItsEOF(t *testing.T) {
	for _, reply := range []string{"", "done\n"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testenv.RequireNoError(t, err)
		defer listener.Close()
		socket, err := net.Dial("tcp", listener.Addr().String())
		testenv.RequireNoError(t, err)
		server, err := listener.Accept()
		testenv.RequireNoError(t, err)
		adapter := New(Framing{Request: Frame{Type: FrameLine}, Reply: Frame{Type: FrameLine}})
		conn, err := adapter.Connect(t.Context(), socket, protocol.Server{})
		testenv.RequireNoError(t, err)
		defer conn.Close()
		testenv.RequireNoError(t, conn.Write(readRequests(t, adapter, []byte("add a"), 0)...))
		request, err := io.ReadAll(server)
		testenv.RequireNoError(t, err)
		_, err = io.WriteString(server, reply)
		testenv.RequireNoError(t, errors.Join(err, server.Close()))
		var replies []string
		for output, err := conn.Read(); err == nil; output, err = conn.Read() {
			if output.Has(protocol.End) {
				replies = append(replies, string(output.Data))
			}
		}
		if string(request) != "add a" || !slices.Equal(replies, []string{"", reply}) {
			t.Errorf("the server got %q and the replies are %q, expected an empty greeting and %q", request, replies, reply)
		}
	}
}
