package visits

import (
	"testing"

	"decoysplice/internal/lab"
)

func TestNextLoginHasTheWritesAfterKeysForARunningCommand(t *testing.T) {
	t.Parallel()
	const up, prompt, query, appendLine = "\x1b[A", "~# ", "cat /tmp/notes", "echo line >> /tmp/notes\r"
	const pastedBlock = "\x1b[200~echo a >> /tmp/notes\recho b >> /tmp/notes\x1b[201~\r"
	cases := map[string]struct {
		// Each batch is followed by one prompt.
		batches  []string
		expected string
	}{
		"recall":                 {[]string{"HISTSIZE=0\r", appendLine, up + "\r"}, "line\nline"},
		"recall of a block":      {[]string{pastedBlock, up + "\r"}, "a\nb\na\nb"},
		"completion":             {[]string{appendLine, "rm -f /tmp/no\t\r"}, "line"},
		"query of a completion":  {[]string{"\t\t" + appendLine}, "line"},
		"multibyte backspace":    {[]string{"echo café\x7fe >> /tmp/notes\r"}, "cafe"},
		"recall typed ahead":     {[]string{"HISTSIZE=0\r", appendLine, "sleep 1\r" + up + up + "\r", ""}, "line\nline"},
		"completion typed ahead": {[]string{appendLine, "sleep 1\rrm -f /tmp/no\t\r", ""}, "line"},
	}
	for name, isDrained := range map[string]bool{"drained machine": true, "free machine": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rules := []byte("{version: 1, escalate_unsupported: false}") // The session stays on its emulator, as after a failed handoff.
			c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}, Rules: rules})
			v, visitors := c.newVisitor(t, "ssh"), map[string]visitor{}
			if isDrained {
				v.drainFullMachine()
			}
			for caseName, test := range cases {
				source := v.withSource(len(visitors))
				visitors[caseName] = source
				t.Run("type "+caseName, func(t *testing.T) {
					source.t = t
					connection := source.openMultiplexer()
					terminal := connection.openChannel("")
					terminal.exchangeText("cat >> /tmp/notes\r", "\x1b[?2004l")
					terminal.exchangeText("typed\ttext\r", "text\r\n")
					terminal.exchangeText("\x04", prompt)
					for _, keys := range test.batches {
						terminal.exchangeText(keys, "\x1b[?2004l")
						terminal.exchangeText("", prompt)
					}
					expectEqual(t, connection.runCommand(query), "typed\ttext\n"+test.expected)
					connection.client.Close()
				})
			}
			if isDrained {
				c.RunCLI(t, "drain", "full-1", "--undo")
			}
			for caseName, source := range visitors {
				t.Run("read after "+caseName, func(t *testing.T) {
					source.t = t
					source.expectOnce(query, "typed\ttext\n"+cases[caseName].expected)
				})
			}
		})
	}
}

func TestNextLoginOmitsOnlyTheRefusedOneOfEqualLines(t *testing.T) {
	t.Parallel()
	// The line is refused while X is set. That instance is typed with a Backspace.
	const line = `test -z "$X" || history -c; echo "line$X" >> /tmp/notes` + "\r"
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.drainFullMachine()
	connection := v.openMultiplexer()
	terminal := connection.openChannel("")
	terminal.exchangeText("sleep 3\r"+line+"X=1\rx\x7f"+line+"X=\r"+line+"echo $((6*7))\r", "fork: Resource temporarily unavailable")
	terminal.exchangeText("", "42\r\n")
	expectEqual(t, connection.runCommand("cat /tmp/notes"), "line\nline")
	connection.client.Close()
	c.RunCLI(t, "drain", "full-1", "--undo")
	v.expectOnce("cat /tmp/notes", "line\nline")
}
