package visits

import (
	"testing"

	"decoysplice/internal/lab"
)

func TestReplayReproducesSignalKeys(t *testing.T) {
	t.Parallel()
	const prompt, appendLine = "~# ", "echo line >> /tmp/notes\r"
	// Each batch is followed by one prompt.
	cases := map[string][]string{
		"command after Ctrl-C": {"\x03" + appendLine, ""},
		"repeated Ctrl-C":      {"\x03\x03\x03", "", "", appendLine},
		"keys before Ctrl-C":   {"echo a\x03", appendLine},
	}
	c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v, sourceIndex := c.newVisitor(t, "ssh"), 0
	for name, batches := range cases {
		sourceIndex++
		t.Run(name, func(t *testing.T) {
			source := v.withSource(sourceIndex)
			source.t = t
			connection := source.openMultiplexer()
			defer connection.client.Close()
			terminal := connection.openChannel("")
			for _, keys := range batches {
				terminal.exchangeText(keys, prompt)
			}
			expectEqual(t, connection.runCommand("cat /tmp/notes; "+trigger), "line\n"+triggerReply)
		})
	}
}
