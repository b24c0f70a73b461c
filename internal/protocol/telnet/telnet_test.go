package telnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/shell"
)

// The server's bytes are those of inetutils-telnetd 2.4 with the login of Debian 12.
const (
	firstRound  = "\xff\xfb%\xff\xfb&\xff\xfd\x18\xff\xfd \xff\xfd#\xff\xfd'\xff\xfd$"
	secondRound = "\xff\xfb\x03\xff\xfd\x01\xff\xfd\"\xff\xfd\x1f\xff\xfb\x05\xff\xfd!"
	thirdRound  = "\xff\xfb\x01\xff\xfd\x06\xff\xfd\x00"
)

var (
	banner      = "\r\nLinux 6.1.0 (" + protocoltest.Binding.Hostname + ") (pts/0)\r\n\r\n"
	loginPrompt = protocoltest.Binding.Hostname + " login: "
)

// step is what a client sends, and all that the server then sends.
type step struct{ input, expected string }

var (
	refusingClient = []step{
		{"", firstRound},
		{"\xff\xfe%\xff\xfe&\xff\xfc\x18\xff\xfc \xff\xfc#\xff\xfc'\xff\xfc$", secondRound},
		{"\xff\xfe\x03\xff\xfc\x01\xff\xfc\"\xff\xfc\x1f\xff\xfe\x05\xff\xfc!", thirdRound},
		{"\xff\xfe\x01\xff\xfc\x06\xff\xfc\x00", banner + "\xff\xfb\x03\xff\xfb\x01" + loginPrompt},
		{"\xff\xfe\x03\xff\xfe\x01", ""},
	}
	// botClient agrees to each offer, and itself enables only the window size.
	botClient = []step{
		{"", firstRound},
		{"\xff\xfd%\xff\xfd&\xff\xfc\x18\xff\xfc \xff\xfc#\xff\xfc'\xff\xfc$", secondRound},
		{"\xff\xfd\x03\xff\xfc\x01\xff\xfc\"\xff\xfb\x1f\xff\xfa\x1f\x00P\x00\x18\xff\xf0\xff\xfd\x05\xff\xfc!", thirdRound},
		{"\xff\xfd\x01\xff\xfc\x06\xff\xfc\x00", banner + loginPrompt},
	}
	// stockClient is inetutils-telnet, with a shorter list of special keys.
	stockClient = []step{
		{"", firstRound},
		{
			"\xff\xfd&\xff\xfb&\xff\xfd\x03\xff\xfb\x18\xff\xfb\x1f\xff\xfb \xff\xfb!\xff\xfb\"\xff\xfb'\xff\xfd\x05",
			"\xff\xfd&\xff\xfa&\x01\xff\xf0\xff\xfb\x03\xff\xfd\x1f\xff\xfd!\xff\xfd\"\xff\xfa\"\x01\x10\xff\xf0\x00\xff\xfb\x05",
		},
		{
			"\xff\xfd%\xff\xfa&\x01\xff\xf0\xff\xfc#\xff\xfc$\xff\xfa\x1f\x00\x00\x00\x00\xff\xf0\xff\xfa\"\x03\x01\x00\x00\x03b\x03\x04\x02\x0f\xff\xf0\xff\xfd\x03\xff\xfa\"\x01\x14\xff\xf0",
			"\xff\xfa \x01\xff\xf0\xff\xfa'\x01\xff\xf0\xff\xfa\x18\x01\xff\xf0",
		},
		{"\xff\xfa \x0038400,38400\xff\xf0\xff\xfa'\x00\xff\xf0\xff\xfa\x18\x00XTERM\xff\xf0", "\xff\xfd\x01"},
		{"\xff\xfc\x01", "\xff\xfb\x01\xff\xfd\x00\xff\xfa!\x03\xff\xf0\x00\xff\xfe\""},
		{"\xff\xfd\x01\xff\xfb\x00\xff\xfc\"", "\xff\xfa\"\x03\x03\xe2\x03\x04\x82\x0f\xff\xf0" + banner + loginPrompt},
	}
	validLogin = []step{{"root\r", "root\r\nPassword: "}, {"secret\r", "\r\n"}}
)

func newHost() *protocoltest.Host {
	return &protocoltest.Host{Profile: persona.Persona{
		Accounts: []persona.Account{{Protocol: shell.Protocol, User: "root", Password: "secret"}},
		Services: map[string]map[string]string{shell.Protocol: {"output uname -r": "6.1.0\n"}},
	}}
}

// recordingSocket keeps what the server writes.
type recordingSocket struct {
	net.Conn
	mutex   sync.Mutex
	written bytes.Buffer
}

func (s *recordingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.written.Write(data)
}

func (s *recordingSocket) takeWritten() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return string(s.written.Next(s.written.Len()))
}

// session is a server within a synctest bubble.
type session struct {
	t      *testing.T
	host   *protocoltest.Host
	client net.Conn
	socket *recordingSocket
	conn   protocol.Conn
	inputs []protocol.Message
	err    error
}

func runSession(t *testing.T, check func(*session), steps ...[]step) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		defer client.Close()
		s := &session{t: t, host: newHost(), client: client, socket: &recordingSocket{Conn: server}}
		go func() {
			if s.conn, _, s.err = (Adapter{}).Accept(t.Context(), s.socket, s.host); s.err == nil {
				s.readInputs(s.conn)
			}
		}()
		s.runSteps(slices.Concat(steps...)...)
		check(s)
	})
}

func (s *session) readInputs(conn protocol.Conn) {
	for input, err := conn.Read(); err == nil; input, err = conn.Read() {
		s.inputs = append(s.inputs, input)
	}
}

func (s *session) runSteps(steps ...step) {
	s.t.Helper()
	for _, next := range steps {
		if next.input != "" {
			_, err := io.WriteString(s.client, next.input)
			testenv.RequireNoError(s.t, err)
		}
		synctest.Wait()
		if actual := s.socket.takeWritten(); actual != next.expected {
			s.t.Fatalf("the reply to %q is\n%q, expected\n%q", next.input, actual, next.expected)
		}
	}
}

// expectInputs joins the data and the command of each input.
func (s *session) expectInputs(expected ...string) {
	s.t.Helper()
	var actual []string
	for _, input := range s.inputs {
		actual = append(actual, string(input.Data)+input.Command)
	}
	if s.inputs = nil; !slices.Equal(actual, expected) {
		s.t.Fatalf("the inputs are %q, expected %q", actual, expected)
	}
}

func (s *session) expectEvents(expected ...event.Event) {
	s.t.Helper()
	if actual := s.host.ListEvents(); !reflect.DeepEqual(actual, expected) {
		s.t.Fatalf("the events are %+v, expected %+v", actual, expected)
	}
}

func TestStockClientGetsTheBytesOfTelnetd(t *testing.T) {
	runSession(t, func(s *session) {
		s.expectInputs(`{"terminal":{"term":"xterm","size":{"columns":0,"rows":0}}}`, "")
		s.expectEvents(event.Client{Properties: map[string]string{"terminal": "XTERM", "speed": "38400,38400"}},
			event.Login{Method: "password", User: "root", Credential: "secret", Success: true}, event.ChannelSetup{Terminal: &event.TerminalSize{}})
		// In binary mode, the byte after a carriage return is data.
		s.runSteps(step{"id\r\x00", ""}, step{"\xff\xfa\x1f\x00\xff\xff\x00\x18\xff\xf0", ""})
		s.expectInputs("id", "\rid", "\x00", `{"columns":255,"rows":24}`)
	}, stockClient, validLogin)
}

func TestRefusingClientGetsNoEcho(t *testing.T) {
	runSession(t, func(s *session) {
		s.expectInputs(`{"terminal":{"term":"network","size":{"columns":0,"rows":0}}}`, "")
	}, refusingClient, []step{{"rox\x7fot\r\x00", "Password: "}, {"secret\n", "\r\n"}})
}

// The expected bytes are those of telnetd and bash.
func TestShellOfARefusingClientHasNoEcho(t *testing.T) {
	runSession(t, func(s *session) {
		for _, test := range []struct{ keys, echo, output, expected string }{
			{"echo a\r\n", "echo a\r\n", "a\r\n# ", "a\r\n# "},
			{"\r\n", "\r\n", "# ", "# "},
			{"true\r\n", "true\r\n", "\x1b[?2004l\r\x1b[?2004h# ", "\x1b[?2004l\r\x00\r\n\x1b[?2004h# "},
			{"ab", "ab", "", ""},
			{"\x7f", "\b \b", "", ""},
			{"\x03", "^C", "\r\n# ", "^C\r\n# "},
			{"true " + strings.Repeat("x", 200) + "\r\n", "\r<xxxx\r\n", "# ", "# "},
			// After `stty -echo`, a decoy takes the first line of output for echo.
			{"echo echo\r\n", "echo\r\n", "# ", "echo\r\n# "},
			{"cat\r\n", "", "", ""},
			{"hello\r\n", "hello\r\n", "# ", "hello\r\n# "},
			{"read -s -p name: a; echo $a\r\n", "read -s -p name: a; echo $a\r\n", "name:", "name:"},
			{"hello\r\n", "hello\r\n", "# ", "hello\r\n# "},
		} {
			s.runSteps(step{test.keys, ""})
			testenv.RequireNoError(t, s.conn.Write(protocol.Message{Channel: shellChannel, Kind: shell.KindData, Flags: protocol.Opaque, Data: []byte(test.echo)},
				protocol.Message{Channel: shellChannel, Kind: shell.KindData, Data: []byte(test.output)}))
			s.runSteps(step{"", test.expected})
		}
	}, refusingClient, []step{{"root\r\n", "Password: "}, {"secret\r\n", "\r\n"}})
}

func TestStatusListsTheEnabledOptions(t *testing.T) {
	const request = "\xff\xfa\x05\x01\xff\xf0"
	runSession(t, func(s *session) {
		s.runSteps(step{request, "\xff\xfa\x05\x00\xfd\x00\xfb\x01\xfb\x03\xfb\x05\xfd\x18\xfd \xfd!\xfa!\x01\xf0\xfa!\x03\xf0\xff\xf0"})
	}, []step{
		{"", firstRound},
		{"\xff\xfe%\xff\xfe&\xff\xfb\x18\xff\xfb \xff\xfc#\xff\xfc'\xff\xfc$", "\xff\xfa \x01\xff\xf0\xff\xfa\x18\x01\xff\xf0"},
		{"\xff\xfa \x0038400,38400\xff\xf0\xff\xfa\x18\x00xterm\xff\xf0", secondRound},
		{"\xff\xfd\x03\xff\xfc\x01\xff\xfc\"\xff\xfc\x1f\xff\xfd\x05\xff\xfb!", thirdRound + "\xff\xfa!\x03\xff\xf0\x00"},
		{"\xff\xfd\x01\xff\xfc\x06\xff\xfb\x00", banner + loginPrompt},
	})
	runSession(t, func(s *session) { s.runSteps(step{request, ""}) }, refusingClient)
}

func TestCredentialsEndAtANul(t *testing.T) {
	runSession(t, func(s *session) {
		s.expectEvents(event.Login{Method: "password", User: "root\x00", Credential: "secret\x00", Success: true},
			event.ChannelSetup{Terminal: &event.TerminalSize{Width: 80, Height: 24}})
	}, botClient, []step{{"root\x00\r\n", "root^@\r\nPassword: "}, {"secret\x00\r\n", "\r\n"}})
}

func TestLoginEndsAfterFiveFailures(t *testing.T) {
	failure := []step{{"root\r\n", "root\r\nPassword: "}, {"x\r\n", "\r\n\r\nLogin incorrect\r\n" + loginPrompt}}
	runSession(t, func(s *session) {
		if count := len(s.host.ListEvents()); s.err == nil || count != 5 {
			s.t.Errorf("the error is %v after %d events, expected one after 5", s.err, count)
		}
	}, botClient, slices.Repeat(failure, 4), []step{{"\r\n", "\r\nPassword: "}, {"secret\r\n", "\r\n\r\nLogin incorrect\r\nMaximum number of tries exceeded (5)\r\n"}})
}

func TestLoginEditsItsLineAndEndsAtAnInterrupt(t *testing.T) {
	runSession(t, func(s *session) {
		if !errors.Is(s.err, errInterrupted) {
			s.t.Errorf("the error is %v, expected %v", s.err, errInterrupted)
		}
	}, botClient, []step{{"ab\x15cd ef\x17\x01\x08", "ab\b \b\b \bcd ef\b \b\b \b^A^H"}, {"\xff\xf6", "\r\n[Yes]\r\n"}, {"\xff\xf4", "^C"}})
}

func TestSilentClientGetsAPromptAndTimesOut(t *testing.T) {
	runSession(t, func(s *session) {
		time.Sleep(negotiationTimeout)
		s.runSteps(step{"", banner + "\xff\xfb\x03\xff\xfb\x01" + loginPrompt}, step{"GET /\r\nHost", "GET /\r\nPassword: "})
		time.Sleep(loginTimeout)
		s.runSteps(step{"", "\r\nLogin timed out after 60 seconds.\r\n"})
		s.expectEvents(event.Plaintext{Data: []byte("GET /\nHost")})
	}, []step{{"", firstRound}})
}

func TestPipelinedLoginKeepsItsCommands(t *testing.T) {
	for _, ending := range []string{"\r\n", "\r\x00", "\n", "\r"} {
		// This bot agrees to binary mode without applying it.
		input := "\xff\xfb\x00" + strings.Join([]string{"root", "secret", "id", "w", ""}, ending)
		expected := "\xff\xfd\x00" + secondRound + strings.TrimSuffix(thirdRound, "\xff\xfd\x00") + banner + loginPrompt + "root\r\nPassword: \r\n"
		runSession(t, func(s *session) {
			s.inputs = s.inputs[2:]
			s.expectInputs("id", ending[:1]+"id", "w", ending[:1]+"w")
		}, []step{{"", firstRound}, {input, expected}})
	}
}

func TestUserVariableReplacesTheFirstPrompt(t *testing.T) {
	for user, prompt := range map[string]string{"root": "Password: ", "-f root": loginPrompt} {
		runSession(t, func(s *session) {
			s.expectEvents(event.Client{Properties: map[string]string{"environment": "USER=" + user + "\nA=\x01"}})
		}, []step{
			{"", firstRound}, {"\xff\xfc\x18\xff\xfc \xff\xfc#\xff\xfb'\xff\xfc$", "\xff\xfa'\x01\xff\xf0"},
			{"\xff\xfa'\x00\x00USER\x01" + user + "\x03A\x01\x02\x01\xff\xf0", secondRound}, botClient[2], {botClient[3].input, banner + prompt},
		})
	}
}

func TestShellSessionTranslatesCommandsAndOutput(t *testing.T) {
	runSession(t, func(s *session) {
		s.inputs = nil
		s.runSteps(step{"a\xff\xff\xff\xf7\xff\xf8\xff\xf1\xff\xf4", ""}, step{"\xff\xfd\x06", "\xff\xfb\x06"}, step{"\xff\xfdc\xff\xfbc\xff\xfcc", "\xff\xfcc\xff\xfec"})
		s.expectInputs("a\xff\x7f\x15\x03")
		testenv.RequireNoError(s.t, s.conn.Write(shell.NewGreeting(), protocol.Message{Channel: shellChannel, Kind: shell.KindData, Data: []byte("a\rb\xff\r\n")}))
		s.runSteps(step{"", "a\r\x00b\xff\xff\r\n"})
		err := s.conn.Write(protocol.Message{Channel: shellChannel, Kind: shell.KindExitStatus, Data: []byte("0")}, protocol.Message{Channel: shellChannel, Kind: shell.KindClose})
		if s.runSteps(step{}); !errors.Is(err, errShellExited) {
			s.t.Errorf("the last write has the error %v, expected %v", err, errShellExited)
		}
	}, botClient, validLogin)
}

func TestSnapshotAtEachByteContinuesTheSession(t *testing.T) {
	const stream = "ec\x7f\xff\xfa\x1f\x00\xff\xff\x00\x19\xff\xf0cho\r\n\x1b[A\xff\xff\r\x00"
	for offset := 1; offset < len(stream); offset++ {
		runSession(t, func(s *session) {
			s.inputs = nil
			s.runSteps(step{stream[:offset], ""})
			encoded, err := snapshot.Codec{Externals: []*snapshot.Externals{protocol.NameExternals(s.socket, s.host)}}.Append(nil, &s.conn)
			testenv.RequireNoError(s.t, err)
			var restored protocol.Conn
			externals := protocol.NameExternals(protocoltest.NewSocket([]byte(stream[offset:]), 0), s.host)
			testenv.RequireNoError(s.t, snapshot.Codec{Externals: []*snapshot.Externals{externals}}.Decode(encoded, &restored))
			s.readInputs(restored)
			if keys, commands, size := summarizeInputs(s.inputs); keys != "ec\x7fcho\r\x1b[A\xff\r" || commands != "echo\necho\xff\n" || size != `{"columns":255,"rows":25}` {
				s.t.Fatalf("a snapshot at offset %d gives the keys %q, commands %q and size %s", offset, keys, commands, size)
			}
		}, botClient, validLogin)
	}
}

func summarizeInputs(inputs []protocol.Message) (keys, commands, lastSize string) {
	for _, input := range inputs {
		switch input.Kind {
		case shell.KindData:
			keys += string(input.Data)
		case shell.KindResize:
			lastSize = string(input.Data)
		}
		if input.Has(protocol.Submit) {
			commands += input.Command + "\n"
		}
	}
	return keys, commands, lastSize
}

// FuzzAttackerStream requires that the sizes of reads change no login, key or command.
func FuzzAttackerStream(f *testing.F) {
	for _, steps := range [][]step{refusingClient, botClient, stockClient, nil} {
		var prefix []byte
		for _, next := range steps {
			prefix = append(prefix, next.input...)
		}
		for seed := range uint64(20) {
			f.Add(prefix, []byte("id\r\n\xff\xfa\x1f\x01\xff\xff\xff\xfd\x63a\xff\xf7\xff\xff\r\x00\x1b[A\n"), seed+1)
		}
	}
	f.Fuzz(func(t *testing.T, prefix, suffix []byte, seed uint64) {
		readInputs := func(stream []byte, seed uint64) []protocol.Message {
			s := &session{}
			if conn, _, err := (Adapter{}).Accept(t.Context(), protocoltest.NewSocket(stream, seed), newHost()); err == nil {
				s.readInputs(conn)
			}
			return s.inputs
		}
		const login = "root\r\nsecret\r\n"
		// What precedes the login depends on when each answer arrives, so it only must not crash.
		readInputs(slices.Concat(prefix, []byte(login), suffix), seed)
		stream := append([]byte(login), suffix...)
		expectedKeys, expectedCommands, _ := summarizeInputs(readInputs(stream, 0))
		if keys, commands, _ := summarizeInputs(readInputs(stream, seed)); keys != expectedKeys || commands != expectedCommands {
			t.Fatalf("seed %d gives the keys %q and commands %q, expected %q and %q", seed, keys, commands, expectedKeys, expectedCommands)
		}
	})
}
