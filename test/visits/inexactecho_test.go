package visits

import (
	"strings"
	"testing"

	"decoysplice/internal/lab"
)

func TestCopyDoesNotDependOnEcho(t *testing.T) {
	t.Parallel()
	// In keys, "|" separates the inputs from the outputs that are awaited after them.
	const enter, date, sleep = "\r|\n||~# |", "date > g", "sleep 0.3\r"
	const refusedBlock = "\x1b[200~echo b >> f\rhistory -c\recho c >> f\x1b[201~"
	cases := map[string]struct{ terminalType, keys, expected string }{
		"edited date":                {"xterm", "ate > g\x01d" + enter + "echo a >> f" + enter, "a"},
		"edited line after date":     {"xterm", date + enter + "echo a >> f #é\x7f" + enter, "a"},
		"type-ahead after date":      {"xterm", date + enter + sleep + "echo zz\t >> f" + enter + "|~# |", "zz"},
		"dumb type-ahead":            {"dumb", sleep + strings.Repeat("echo a >> f\r", 8) + strings.Repeat("|~# |", 9), "a" + strings.Repeat("\na", 7)},
		"dumb partial type-ahead":    {"dumb", sleep + "echo a >> f|~# echo a >> f|" + enter, "a"},
		"dumb edit after date":       {"dumb", date + enter + "echo a >> f #é\x7f" + enter, "a"},
		"dumb loop after date":       {"dumb", date + enter + sleep + "for i in a; do\recho $i >> f\rdone" + enter + "|~# |", "a"},
		"dumb refused here-document": {"dumb", "echo $((6*7)); sleep 1\r|42\r\n|history -c <<E\rone\r> two\rE\r|fork: Resource||~# |echo a >> f" + enter, "a"},
		"dumb edited continuation":   {"dumb", "echo $((6*7)); sleep 1\r|42\r\n|echo 'a\rx\x7fb' >> f\r|~# ||~# |", "a\nb"},
		"dumb scrolled line":         {"dumb", sleep + "echo a >> f #" + strings.Repeat("x", 300) + "\r|~# ||~# |", "a"},
		"Ctrl-C in a paste":          {"xterm", "\x1b[200~echo b\x03echo a >> f\x1b[201~|a >> f|" + enter, "a"},
		"unknown key after Ctrl-C":   {"xterm", "b\x03echo a >> f\x1b[15~|a >> f|" + enter, "a"},
		"refused paste typed ahead":  {"xterm", sleep + refusedBlock + enter + "|~# |echo a >> f" + enter, "a"},
		"refused paste after output": {"xterm", "echo $((6*7)); sleep 1\r|42\r\n|" + refusedBlock + "\r|~# ||~# |echo a >> f" + enter, "a"},
	}
	c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v, visitors := c.newVisitor(t, "ssh"), map[string]visitor{}
	v.drainFullMachine()
	for name, test := range cases {
		t.Run("type "+name, func(t *testing.T) {
			source := v.withSource(len(visitors))
			source.t, visitors[name] = t, source
			connection := source.openMultiplexer()
			terminal := connection.openChannelWithTerminal("", test.terminalType)
			for steps := strings.Split("echo first > f"+enter+test.keys+"echo last >> f"+enter, "|"); len(steps) > 1; steps = steps[2:] {
				terminal.exchangeText(steps[0], steps[1])
			}
			expectEqual(t, connection.runCommand("cat f"), "first\n"+test.expected+"\nlast")
			connection.client.Close()
		})
	}
	c.RunCLI(t, "drain", "full-1", "--undo")
	for name, source := range visitors {
		t.Run("read after "+name, func(t *testing.T) {
			source.t = t
			source.expectOnce("cat f", "first\n"+cases[name].expected+"\nlast")
		})
	}
}
