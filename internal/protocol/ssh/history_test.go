package ssh

import (
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

// readLastCommand types keys on a terminal of user.
func readLastCommand(t *testing.T, user, keys string) (command string) {
	s := startSession(t)
	s.server.IsAddedUser = shell.IsAddedUser(s.host.Persona(), user)
	s.sendPackets(encodeOpen(0, 0), encodeRequest(0, "pty-req", "xterm", 80, 24, 0, 0, ""), encodeRequest(0, "shell"), encode(wire.ChannelData, 0, keys))
	for remainingCount := strings.Count(keys, "\r"); remainingCount > 0; {
		if input := s.readInput(); input.Has(protocol.Submit) {
			command, remainingCount = input.Command, remainingCount-1
		}
	}
	return command
}

const repeatedRecallKeys = "first\rsecond\rsecond\r\x1b[A\x1b[A\r"

func TestRecalledCommandFollowsTheAccount(t *testing.T) {
	for user, expected := range map[string]string{sshtest.User: "second", "added": "first"} {
		if command := readLastCommand(t, user, repeatedRecallKeys); command != expected {
			t.Errorf("%s recalled %q, expected %q", user, command, expected)
		}
	}
}

// recallLine presses Up and Enter together at prompt, and returns the input of Enter and the commands that echo records.
func recallLine(t *testing.T, prompt protocol.Message, echo string) (submit protocol.Message, commands []event.Command) {
	s := startSession(t)
	s.sendPackets(encodeOpen(0, 0), encodeRequest(0, "pty-req", "xterm", 20, 24, 0, 0, ""), encodeRequest(0, "shell"))
	prompt.Channel = s.readInput().Channel
	testenv.RequireNoError(t, s.server.Write(prompt))
	s.sendPackets(encode(wire.ChannelData, 0, "\x1b[A\r"))
	for !submit.Has(protocol.Submit) {
		submit = s.readInput()
	}
	for _, character := range []byte(echo) {
		testenv.RequireNoError(t, s.server.Write(protocol.Message{Channel: prompt.Channel, Kind: shell.KindData, Data: []byte{character}}))
	}
	s.server.Close()
	return submit, sshtest.ListEvents[event.Command](s.host)
}

func TestRecalledLineIsReadFromItsEcho(t *testing.T) {
	const marked, accepted = "\x1b[?2004h\x1b]0;title\a\x1b[01;32ma@b\x1b[00m# ", "\r\n\x1b[?2004l\routput\r\n"
	for name, test := range map[string]struct{ prompt, echo, expected string }{
		"equal":         {marked, "saved" + accepted, "saved"},
		"other line":    {marked, "id" + accepted, "id"},
		"replaced line": {marked, "cat /etc/passwd \r\x1b[A\x1b[C\x1b[C\x1b[C\x1b[C\x1b[Cid\x1b[K" + accepted, "id"},
		"edited line":   {marked, "echo abc\b\b\b\x1b[1P\x1b[2@xy" + accepted, "echo xybc"},
		"two rows":      {marked, "cat /etc/passwd \r/etc/group" + accepted, "cat /etc/passwd/etc/group"},
		"dumb terminal": {"a@b# ", "pwd\b\b\bid \b\r\noutput\r\n", "id"},
		"scrolled line": {"a@b# ", "\r<sswd /etc/group\r\n", "saved"},
		"notice":        {marked, "id\r\n[1] Done\r\n" + accepted, "saved"},
		"no echo":       {marked, "", "saved"},
	} {
		prompt := protocol.Message{Kind: shell.KindData, Flags: protocol.End, Data: []byte("motd\r\n" + test.prompt)}
		protocol.SetSavedHistory(&prompt, "older\nsaved\n")
		submit, commands := recallLine(t, prompt, test.echo)
		expected := event.Command{Text: test.expected, Guess: event.GuessCorrected}
		if test.expected == "saved" {
			expected.Guess = event.GuessKept
		}
		if len(commands) != 1 || commands[0] != expected {
			t.Errorf("%s: the commands are %+v, expected %+v", name, commands, expected)
		}
		if submit.Command != "saved" || !protocol.HasGuessedCommand(submit) {
			t.Errorf("%s: the input is %+v, expected the guess \"saved\" for the rules", name, submit)
		}
	}
}
