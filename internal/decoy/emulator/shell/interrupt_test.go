package shell_test

import (
	"strings"
	"testing"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol/shell"
)

// Each input has a cat that reads the terminal, whose copy of a line shows that it runs.
// The emulator's echo of a paste is approximate, and is not compared.
func TestInterruptHasTheEffectsThatItHasInASandbox(t *testing.T) {
	for _, input := range []string{
		"cat\necho next >> g",
		"cat; echo skipped >> g\necho $? next >> g",
		"echo first >> g\ncat\necho $? >> g; echo last >> g",
		"for n in 1 2; do\ncat\necho skipped >> g\ndone\necho $? next >> g",
		"cat && \\\necho skipped >> g; echo skipped >> g\necho next >> g",
		"cat; \\\necho skipped >> g\necho next >> g",
		"{ cat >&2; } >> g\necho $? >> g",
	} {
		t.Run(input, func(t *testing.T) {
			t.Parallel()
			pair := openPair(t, "root")
			var results []string
			for _, client := range []*probe.Client{pair.cheap, pair.full} {
				client.StartTerminal("xterm", 80)
				client.TypeLine(": > g")
				client.SendKeys("\x1b[200~echo $((6*7))\n" + input + "\x1b[201~")
				client.SendEnter(input)
				client.ReadUntil(func(reply probe.Reply) bool { return strings.Contains(reply.GetText(shell.KindData), "42\r\n") })
				client.SendKeys("typed\r")
				client.ReadUntil(func(reply probe.Reply) bool { return strings.Count(reply.GetText(shell.KindData), "typed\r\n") == 2 })
				client.SendKeys("\x03")
				client.ReadExchange()
				results = append(results, client.TypeLine("echo $?; cat g").GetText(shell.KindData))
			}
			if results[0] != results[1] {
				t.Errorf("the emulator has %q, expected %q", results[0], results[1])
			}
		})
	}
}
