package visits

import (
	"testing"

	"decoysplice/internal/lab"
)

func TestKnownIssueOfARecallAfterKeysForARunningCommand(t *testing.T) {
	t.Parallel()
	const prompt, query = "~# ", "cat /tmp/notes"
	rules := []byte("{version: 1, escalate_unsupported: false}") // The session stays on its emulator, as after a failed handoff.
	v := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}, Rules: rules}).newVisitor(t, "ssh")
	connection := v.openMultiplexer()
	terminal := connection.openChannel("")
	terminal.exchangeText("cat >> /tmp/notes\r", "\x1b[?2004l")
	terminal.exchangeText("typed\r", "typed\r\n")
	terminal.exchangeText("\x04", prompt)
	for _, line := range []string{"HISTSIZE=0\r", "echo line >> /tmp/notes\r", "\x1b[A\r"} {
		terminal.exchangeText(line, "\x1b[?2004l")
		terminal.exchangeText("", prompt)
	}
	expectEqual(t, connection.runCommand(query), "typed\nline\nline")
	connection.client.Close()
	if stored := v.runOnce(query); stored != "typed\nline" {
		t.Errorf("the next login reads %q; delete the known issue if that has both lines", stored)
	}
}
