package visits

import (
	"strings"
	"testing"
	"time"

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

// interruptedWrites each leave "kept" in /tmp/f, and the shell in /tmp.
var interruptedWrites = map[string]func(terminal *channel){
	"a cd follows a sleep": func(terminal *channel) {
		interruptAfterLastSleep(terminal, "sleep 1.5; cd /tmp")
	},
	"a cd follows slow programs and a second sleep": func(terminal *channel) {
		interruptAfterLastSleep(terminal, "sleep 0.1; "+strings.Repeat("id | wc -l > /dev/null; ", 30)+"sleep 0.3; cd /tmp")
	},
	"a loop of sleeps precedes a write": func(terminal *channel) {
		terminal.exchangeText("cd /tmp; echo kept > f; echo $((6*7)); for i in"+strings.Repeat(" 1", 400)+"; do sleep 0.05; done; rm f\r", "42\r\n")
		terminal.exchangeText("\x03", "# ")
	},
	"cat follows slow programs and a sleep": func(terminal *channel) {
		terminal.exchangeText("cd /tmp; "+strings.Repeat("id | wc -l > /dev/null; ", 100)+"sleep 0.2; echo $((6*7)); tee f\r", "42\r\n")
		terminal.exchangeText("kept\r", "kept\r\nkept\r\n")
		terminal.exchangeText("\x03", "# ")
	},
	"a condition whose other branch is refused": func(terminal *channel) {
		terminal.exchangeText("cd /tmp; echo kept > f\r", "# ")
		terminal.exchangeText("echo $((6*7)); if sleep 600; then :; else x=1; "+trigger+"; fi\r", "42\r\n")
		terminal.exchangeText("\x03", "# ")
	},
	"one of several pasted lines": func(terminal *channel) {
		terminal.exchangeText("cd /tmp; echo kept > f\r", "# ")
		terminal.exchangeText("\x1b[200~echo $((6*7)); sleep 600\necho other > g\x1b[201~\r", "42\r\n")
		terminal.exchangeText("\x03", "# ")
	},
}

// interruptAfterLastSleep types prefix and a long sleep, and interrupts that. Nothing on the terminal shows when it starts.
func interruptAfterLastSleep(terminal *channel, prefix string) {
	terminal.exchangeText("echo $((6*7)); "+prefix+"; sleep 600\r", "42\r\n")
	time.Sleep(silentWriteDelay)
	terminal.exchangeText("\x03", "# ")
	terminal.exchangeText("echo kept > f\r", "# ")
}

func TestInterruptedCommandsKeepExactlyTheirWrites(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	const read = "cd /tmp; cat f g 2> /dev/null"
	v.drainFullMachine()
	var checks []func()
	for name, write := range interruptedWrites {
		departed, connected := v.withSource(2*len(checks)), v.withSource(2*len(checks)+1)
		connection := departed.openMultiplexer()
		write(connection.openChannel(""))
		expected := connection.runCommand(read)
		expectContains(t, expected, "kept")
		connection.socket.Close()
		departed.expectOnce(read, expected)

		connection = connected.openMultiplexer()
		terminal := connection.openChannel("")
		write(terminal)
		checks = append(checks, func() {
			departed.expectOnce(read+"; "+trigger, expected+"\n"+triggerReply)
			// A replay that goes wrong costs this handoff, and nothing else.
			if reply := connection.runCommand(trigger); reply != triggerReply && strings.HasPrefix(name, "a cd") {
				t.Errorf("%s: the trigger's reply is %q, expected %q", name, reply, triggerReply)
			}
			terminal.exchangeText("pwd\r", "/tmp\r\n")
			expectEqual(t, connection.runCommand(read), expected)
			connection.socket.Close()
			connected.expectOnce(read+"; "+trigger, expected+"\n"+triggerReply)
		})
	}
	v.RunCLI(t, "drain", "full-1", "--undo")
	v.waitForFreeSlot()
	for _, check := range checks {
		check()
	}
}
