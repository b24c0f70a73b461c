package visits

import (
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestNextLoginHasTheWritesOfNonASCIIKeys(t *testing.T) {
	t.Parallel()
	// In keys, "|" separates the inputs from the outputs that are awaited after them.
	const enter, openQuote, closeQuote = "\r|\n||~# |", "echo 'a\r|\n||> |", "' >> f"
	const sleep = "echo $((6*7)); sleep 0.3\r|42\r\n|"
	const readKeys = "echo $((6*7)); cat > g\r|42\r\n|x\r|x\r\n|\x04|~# |"
	cases := map[string]struct{ keys, expected string }{
		"line start":           {openQuote + "été" + closeQuote + enter, "a\nété"},
		"single keys":          {"echo |echo |д|д|а|а| >> f" + enter, "да"},
		"after Backspace":      {"echo cafe\x7féz >> f" + enter, "caféz"},
		"retyped line start":   {openQuote + "даz\x7f" + closeQuote + enter, "a\nда"},
		"reported single keys": {readKeys + "echo |echo |д|д|а|а| >> f" + enter, "да"},
		"reported line start":  {readKeys + openQuote + "да" + closeQuote + enter, "a\nда"},
		"typed ahead":          {sleep + "echo 'a\rда" + closeQuote + "\r|~# ||~# |", "a\nда"},
		"read by a command":    {"echo $((6*7)); cat >> f\r|42\r\n|да\r|да\r\n|\x04|~# |", "да"},
	}
	c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v, visitors := c.newVisitor(t, "ssh"), map[[2]string]visitor{}
	v.drainFullMachine()
	for _, terminalType := range []string{"xterm", "dumb"} {
		for name, test := range cases {
			t.Run("type "+terminalType+" "+name, func(t *testing.T) {
				source := v.withSource(len(visitors))
				source.t, visitors[[2]string{terminalType, name}] = t, source
				connection := source.openMultiplexer()
				terminal := connection.openChannelWithTerminal("", terminalType)
				for steps := strings.Split("echo first > f"+enter+test.keys+"echo last >> f"+enter, "|"); len(steps) > 1; steps = steps[2:] {
					terminal.exchangeText(steps[0], steps[1])
				}
				expectEqual(t, connection.runCommand("cat f"), "first\n"+test.expected+"\nlast")
				connection.client.Close()
			})
		}
	}
	c.RunCLI(t, "drain", "full-1", "--undo")
	for names, source := range visitors {
		t.Run("read after "+names[0]+" "+names[1], func(t *testing.T) {
			source.t = t
			source.expectOnce("cat f", "first\n"+cases[names[1]].expected+"\nlast")
		})
	}
}

func TestHandoffFollowsNonASCIIKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.drainFullMachine()
	connection := v.openMultiplexer()
	terminal := connection.openChannel("")
	terminal.exchangeText("echo 'café\r", "\x1b[?2004h> ")
	terminal.exchangeText("é", "é")
	terminal.exchangeText("té' > f\r", "\x1b[?2004l")
	terminal.exchangeText("", "~# ")
	c.RunCLI(t, "drain", "full-1", "--undo")
	sourceIndex := 1000
	testenv.WaitUntil(t, "a slot is available", func() bool {
		sourceIndex++
		return v.withSource(sourceIndex).runOnce(trigger) == triggerReply
	})
	expectEqual(t, connection.runCommand(trigger), triggerReply)
	expectEqual(t, connection.runCommand("cat f"), "café\nété")
}
