package visits

import (
	"testing"

	"decoysplice/internal/lab"
)

func TestNextLoginHasTheWritesAroundARefusedTerminalLine(t *testing.T) {
	t.Parallel()
	const prompt, refusal = "~# ", "fork: Resource temporarily unavailable"
	// The sleep keeps the command running until the equal line is dispatched as type-ahead.
	const slowLine = "sleep 2; history -c\r"
	cases := map[string]struct {
		keys         string
		refusalCount int
	}{
		"equal line typed ahead":  {slowLine + slowLine, 2},
		"tab in a here-document":  {"cat >> /tmp/notes <<E\r\tx\rE\r", 1},
		"backspace follows a tab": {"history -cx\t\x7f\r", 1},
	}
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.drainFullMachine()
	visitors := map[string]visitor{}
	for name, test := range cases {
		source := v.withSource(len(visitors))
		visitors[name] = source
		t.Run("type "+name, func(t *testing.T) {
			source.t = t
			connection := source.openMultiplexer()
			terminal := connection.openChannel("")
			terminal.exchangeText("echo a >> /tmp/notes; echo $((6*7))\r", "42\r\n")
			terminal.exchangeText("", prompt)
			keys := test.keys
			for range test.refusalCount {
				terminal.exchangeText(keys, refusal)
				terminal.exchangeText("", prompt)
				keys = ""
			}
			terminal.exchangeText("echo b >> /tmp/notes\r", prompt)
			connection.client.Close()
		})
	}
	c.RunCLI(t, "drain", "full-1", "--undo")
	for name, source := range visitors {
		t.Run("read after "+name, func(t *testing.T) {
			source.t = t
			source.expectOnce("cat /tmp/notes", "a\nb")
		})
	}
}
