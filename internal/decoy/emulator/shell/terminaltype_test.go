package shell_test

import (
	"fmt"
	"strings"
	"testing"

	emulator "decoysplice/internal/decoy/emulator/shell"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// compareKeys reports false once the emulator has escalated.
func (p *sessionPair) compareKeys(keys string) bool {
	size := 1
	return p.compare(keys, func(c *probe.Client) probe.Reply {
		c.SendKeys(keys)
		reply := c.ReadUntil(func(reply probe.Reply) bool {
			return len(reply.GetText(shell.KindData)) >= size || reply.Has(protocol.Unsupported)
		})
		size = len(reply.GetText(shell.KindData))
		return reply
	})
}

func TestImitatedTerminalTypesMatchReadlineOrEscalate(t *testing.T) {
	for index, term := range append(emulator.ListImitatedTerminalTypes(), "network", "xterm-absent") {
		t.Run(term, func(t *testing.T) {
			t.Parallel()
			pair := openPair(t, "root", "LANG="+[]string{"C", "C.UTF-8"}[index%2])
			pair.expectExact(startTerminal(term, 50))
			pair.typeKeys(strings.Join(strings.Split("echo "+strings.Repeat("0123456789", 9), ""), "|") + "|\r")
			pair.typeKeys(fmt.Sprintf("echo %0200d|\r", 7))
			pair.expectExact(typeLine("grep --color=auto root /etc/passwd"))
			for _, keys := range []string{"\x7f", "echo abc", "\x1b[D", "\x01", "\x05", "\x7f", "\x1b[D", "x", "\x15", "\f"} {
				if !pair.compareKeys(keys) {
					return
				}
			}
		})
	}
}

func TestOtherTerminalTypesEscalateBeforeTheirPrompt(t *testing.T) {
	for _, term := range []string{"ansi", "vt52", "cygwin", "tty33", "xterm-old"} {
		reply := openClient(t, getFixture(t).emulator.Open, newBinding("root")).StartTerminal(term, 80)
		if len(reply) == 0 || !reply[0].Has(protocol.Unsupported) || reply[0].IsRefusal() {
			t.Errorf("%s starts with %+v, expected an approximate reply", term, reply)
		}
	}
}
