package checker

import (
	"testing"

	"decoysplice/internal/bench/history"
)

func TestKnownIssueOfConstantsInAVolatileReply(t *testing.T) {
	const seen, replayed = "/dev/sda1 40G 3.1G 35G 9% /", "/dev/sda1 80G 3.1G 35G 9% /"
	commands := []*command{{Exchange: &history.Exchange{Command: "df -h", Output: seen}}}
	if !new(comparison).matchReplay(commands, replayed) {
		t.Error("matchReplay now rejects another disk size; delete the known issue")
	}
}
