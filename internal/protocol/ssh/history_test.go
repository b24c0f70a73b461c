package ssh

import (
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

// readLastCommand types keys on a terminal of user.
func readLastCommand(t *testing.T, user, keys string) (command string) {
	s := startSession(t)
	s.server.IsAddedUser = isAddedUser(s.host.Persona(), user)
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

func TestKnownIssueOfARecallWithOtherHistorySettings(t *testing.T) {
	if readLastCommand(t, sshtest.User, "HISTCONTROL=ignoreboth\r"+repeatedRecallKeys) == "first" {
		t.Error("the command is the one that bash runs now; delete the known issue")
	}
}

type historyHost struct {
	protocol.Host
	isFull bool
}

func (*historyHost) GetSavedHistory() string { return "saved\n" }
func (h *historyHost) IsOnFullMachine() bool { return h.isFull }

// recallSavedLine returns the command of Up and Enter. A full machine serves the keys from handoffIndex on.
func recallSavedLine(t *testing.T, hasEarlierTerminal bool, handoffIndex int) (command string) {
	s := startSession(t)
	host := &historyHost{Host: s.host}
	s.server.host = host
	typeKeys := func(id int, keys string) (input protocol.Message) {
		s.sendPackets(encode(wire.ChannelData, id, keys))
		for input.Kind != shell.KindData {
			input = s.readInput()
		}
		return input
	}
	openTerminal := func(id int) {
		s.sendPackets(encodeOpen(id, 0), encodeRequest(id, "pty-req", "xterm", 80, 24, 0, 0, ""), encodeRequest(id, "shell"))
	}
	id := 0
	if hasEarlierTerminal {
		openTerminal(id)
		testenv.RequireNoError(t, s.server.Write(protocol.Message{Kind: shell.KindClose, Channel: typeKeys(id, "\r").Channel}))
		id++
	}
	openTerminal(id)
	for index, keys := range []string{"\x1b[A", "\r"} {
		host.isFull = index >= handoffIndex
		command = typeKeys(id, keys).Command
	}
	return command
}

func TestSavedLineIsNoCommandIfBashHasReadANewerFile(t *testing.T) {
	for hasEarlierTerminal, commands := range map[bool][]string{false: {"", "saved", "saved"}, true: {"", "", "saved"}} {
		for handoffIndex, expected := range commands {
			if command := recallSavedLine(t, hasEarlierTerminal, handoffIndex); command != expected {
				t.Errorf("hasEarlierTerminal %t, handoffIndex %d: the command is %q, expected %q", hasEarlierTerminal, handoffIndex, command, expected)
			}
		}
	}
}

func TestKnownIssueOfARecallThatIsSubmittedBeforeItsHandoff(t *testing.T) {
	if recallSavedLine(t, true, 2) != "saved" {
		t.Error("the command is no longer the emulator's line; delete the known issue histfile-5")
	}
}
