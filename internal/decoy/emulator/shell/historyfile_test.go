package shell_test

import (
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/learn"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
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

func TestSavedHistoryMatchesBash(t *testing.T) {
	manyLines := slices.Repeat([]string{"true " + strings.Repeat("x", 20)}, 510)
	for name, lines := range map[string][]string{
		"plain":          {"id", "", "id", " pwd", "   ", "# comment", "echo é"},
		"many lines":     manyLines,
		"unset file":     {"id", "unset HISTFILE"},
		"null file":      {"id", "export HISTFILE=/dev/null"},
		"other file":     {"id", "HISTFILE=/tmp/h", "pwd"},
		"relative file":  {"HISTFILE=h", "cd /tmp"},
		"size":           {"id", "pwd", "HISTSIZE=3", "true"},
		"large size":     {"HISTSIZE=1000", "true"},
		"zero size":      {"id", "export HISTSIZE=0", "pwd"},
		"restored size":  {"id", "HISTSIZE=0", "HISTSIZE=10", "pwd"},
		"file size":      {"HISTFILESIZE=40", "true", "id"},
		"unlimited file": append([]string{"unset HISTFILESIZE HISTSIZE"}, manyLines...),
		"ignoreboth":     {"HISTCONTROL=ignoreboth", "id", "id", " pwd", "true"},
		"erasedups":      {"HISTCONTROL=erasedups:ignorespace", "id", "pwd", " true", "id", "old"},
		"ignore":         {"HISTIGNORE='p*:&'", "id", "id", "pwd", "true"},
		"loop":           {"for i in 1 2", "do", "echo $i", "", "done"},
		"condition":      {"if true; then", "  id", "else pwd", "fi"},
		"lists":          {"true &&", "id |", "cat", "{", "id", "}", "(", "id", ")"},
		"quotes":         {"echo 'a", "b' \"c", "", "d\" e\\", "f", "echo $(id", "pwd)"},
		"case":           {"case a in", "a)", "id", ";;", "esac"},
		"comment":        {"for i in 1; do", "# comment", "id # comment", "pwd", "done"},
		"paste":          {"\x1b[200~id\npwd\x1b[201~"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := openEmulatorLogin(t, "root")
			full := openClient(t, learn.NewMachineOpener(t.Context(), getFixture(t).machine), newBinding("root"))
			for _, client := range []*probe.Client{first.Client, full} {
				client.RunCommand(`printf 'old\nolder\n' > .bash_history`)
				client.StartTerminal("xterm", 200)
				for _, line := range lines {
					client.TypeLine(line)
				}
			}
			full.TypeLine("\x04")
			const command = "cat .bash_history /tmp/h 2>/dev/null"
			openEmulatorLogin(t, "root", first.hangUp()...).expectOutput(command, full.RunCommand(command).GetText(shell.KindData))
		})
	}
}

func TestHangUpSavesTheRunningCommand(t *testing.T) {
	first := openEmulatorLogin(t, "admin")
	first.StartTerminal("xterm", 80)
	first.SendKeys("cat\r")
	openEmulatorLogin(t, "admin", first.hangUp()...).expectOutput("cat .bash_history; ls -l .bash_history | cut -d' ' -f1,3", "cat\n-rw------- admin\n")
}
