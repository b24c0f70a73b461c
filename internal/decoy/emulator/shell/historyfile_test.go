package shell_test

import (
	"testing"

	"decoysplice/internal/protocol"
)

func TestTruncationOfTheHistoryFileIsLeftToASlot(t *testing.T) {
	for _, line := range []string{
		"export HISTFILESIZE=0", "HISTFILESIZE=1", "HISTFILESIZE=' +1 '", "(HISTFILESIZE=0)", "export HISTFILE HISTFILESIZE=0",
		"mv .bash_history other; HISTFILE=other HISTFILESIZE=0", "mv .bash_history .history; unset HISTFILE; HISTFILESIZE=0",
	} {
		client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
		client.StartTerminal("xterm", 200)
		client.TypeLine(`printf 'a\nb\nc\n' > .bash_history`)
		if !client.TypeLine(line).Has(protocol.Unsupported) {
			t.Errorf("%q is supported, expected a refusal", line)
		}
	}
}

func TestHistoryFileSizeThatTruncatesNothingMatchesSandbox(t *testing.T) {
	pair := openPair(t, "root")
	pair.expectExact(startTerminal("xterm", 200))
	for _, line := range []string{
		"HISTFILESIZE=0", `printf 'a\nb\nc\n' > .bash_history`, "HISTFILESIZE=", "HISTFILESIZE=-1", "HISTFILESIZE=x", "HISTFILESIZE=1000",
		"bash -c HISTFILESIZE=0", "export HISTFILE=/dev/null HISTFILESIZE=0", "unset HISTFILE; export HISTFILESIZE=0", "cat .bash_history",
	} {
		pair.expectExact(typeLine(line))
	}
}
