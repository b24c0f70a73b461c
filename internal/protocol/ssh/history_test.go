package ssh

import (
	"strings"
	"testing"

	"decoysplice/internal/protocol"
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
