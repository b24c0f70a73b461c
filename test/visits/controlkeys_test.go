package visits

import (
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestNextLoginHasTheWritesOfLinesWithControlKeys(t *testing.T) {
	t.Parallel()
	// In keys, "|" separates the inputs from the outputs that are awaited after them.
	const prompt, accepted, up = "|\x1b[?2004l||~# |", "|\x1b[?2004l|", "\x1b[A"
	const enter, query = "\r" + prompt, "cat f"
	pasteText := func(text string) string { return "\x1b[200~" + text + "\x1b[201~" }
	const controlText = "\x02\x04\x05\a\b\t\v\f\x0e\x0f\x10\x12\x14\x15\x16\x17\x18\x19\x1b\x1d\x1e\x1f\x7f\x01"
	quotedKeys := "\x16" + strings.Join(strings.Split(controlText, ""), "\x16")
	longText := strings.Repeat("x", 5000)
	cases := map[string]struct{ keys, expected string }{
		"flow stop":              {"\x13echo a >> f" + enter, "a"},
		"suspend at a prompt":    {"echo a\x1a\x1c >> f" + enter, "a"},
		"operate and get next":   {"echo a >> f\x0f" + enter + "echo b >> f\x0f\x03" + prompt, "a"},
		"search and meta keys":   {"echo a\x12\x1b#\x1b\x1b\x1b\x1b\x05 >> f\x18\x1b" + enter, "a"},
		"indented block":         {pasteText("echo a >> f\r\techo b >> f") + enter + up + enter, "a\nb\na\nb"},
		"backspace after a Tab":  {pasteText("echo '\t'") + "café\x7fe >> f" + enter, "\tcafe"},
		"non-ASCII after a Tab":  {pasteText("echo 'a\téz\tпривет мир' >> f") + enter, "a\téz\tпривет мир"},
		"quoted keys":            {"echo 'a" + quotedKeys + "b' >> f" + enter, "a" + controlText + "b"},
		"quoted signal keys":     {"echo a >> f" + enter + "echo '\x16\x03\x16\x13\x16\x1a' >> f\r|fork: Resource||~# |", "a"},
		"pasted escape":          {pasteText("echo '\x1b[31ma\x1b[20\x7f' >> f") + enter, "\x1b[31ma\x1b[20\x7f"},
		"refusal after a Tab":    {pasteText("echo 'a\tb' >> f; sleep 0.1; history -c") + enter, "a\tb"},
		"open here-document":     {pasteText("echo a >> f\rcat >> f <<E\rb") + "\r|\x1b[?2004h> |\x03" + prompt, "a"},
		"line discipline":        {"cat >> f\r" + accepted + "x\x15a b-c \x17\x12\x13\x1a\x1c\x16\x15\x16\x13\x01\r|\r\n|\x04|~# |", "a b-\x15\x13\x01"},
		"block typed ahead":      {"sleep 1\r" + accepted + pasteText("echo a >> f\recho b >> f") + enter, "a\nb"},
		"Ctrl-D typed ahead":     {"sleep 1\r" + accepted + "echo zz\t\x04 >> f" + enter, "zz"},
		"refusal typed ahead":    {"sleep 1\r" + accepted + pasteText("echo b >> f\rhistory -c\recho c >> f") + enter + "echo a >> f" + enter, "a"},
		"controls typed ahead":   {"HISTSIZE=0" + enter + "echo 'a" + quotedKeys + "' >> f" + enter + "sleep 1\r" + accepted + up + up + enter, "a" + controlText + "\na" + controlText},
		"long line typed ahead":  {"HISTSIZE=0" + enter + "echo " + longText + " >> f" + enter + "sleep 1\r" + accepted + up + up + enter, longText + "\n" + longText},
		"interrupted type-ahead": {"echo a >> f" + enter + "sleep 30\r" + accepted + "echo b >> f\r|f\r\n|\x03|~# |", "a"},
	}
	for name, firstKeys := range map[string]string{"known lines": "echo first > f" + enter, "reported lines": "cat > f\r" + accepted + "first\r|first\r\n|\x04|~# |"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
			v, visitors := c.newVisitor(t, "ssh"), map[string]visitor{}
			v.drainFullMachine()
			for caseName, test := range cases {
				t.Run("type "+caseName, func(t *testing.T) {
					source := v.withSource(len(visitors))
					source.t, visitors[caseName] = t, source
					connection := source.openMultiplexer()
					terminal := connection.openChannel("")
					for steps := strings.Split(firstKeys+test.keys+"echo last >> f"+enter, "|"); len(steps) > 1; steps = steps[2:] {
						terminal.exchangeText(steps[0], steps[1])
					}
					expectEqual(t, connection.runCommand(query), "first\n"+test.expected+"\nlast")
					connection.client.Close()
				})
			}
			c.RunCLI(t, "drain", "full-1", "--undo")
			for caseName, source := range visitors {
				t.Run("read after "+caseName, func(t *testing.T) {
					source.t = t
					source.expectOnce(query, "first\n"+cases[caseName].expected+"\nlast")
				})
			}
		})
	}
}

func TestHandoffFollowsEditingKeysThatWereTypedAhead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.drainFullMachine()
	connections := map[string]*multiplexer{}
	for name, keys := range map[string]string{
		"Tab":    "\techo $((6*7))\r",
		"loop":   "for i in 7; do\r\techo $((6*i))\rdone\r",
		"recall": "\x1b[A\x1b[A\r",
	} {
		connections[name] = v.withSource(len(connections)).openMultiplexer()
		terminal := connections[name].openChannel("")
		terminal.exchangeText("HISTCONTROL=ignoredups; echo $((6*7))\r", "42\r\n")
		terminal.exchangeText("", "~# ")
		terminal.exchangeText("sleep 2\r", "\x1b[?2004l")
		terminal.exchangeText(keys, "42\r\n")
		terminal.exchangeText("", "~# ")
		// A slot would complete this word, so it must still be sent the emulator's line.
		terminal.exchangeText("echo /etc/pass\t\r", "/etc/pass\r\n\x1b[?2004h")
		terminal.exchangeText("", "~# ")
	}
	c.RunCLI(t, "drain", "full-1", "--undo")
	sourceIndex := 1000
	testenv.WaitUntil(t, "a slot is available", func() bool {
		sourceIndex++
		return v.withSource(sourceIndex).runOnce(trigger) == triggerReply
	})
	for name, connection := range connections {
		if reply := connection.runCommand(trigger); reply != triggerReply {
			t.Errorf("%s: the reply is %q, expected %q", name, reply, triggerReply)
		}
	}
}
