package shell_test

import (
	"strings"
	"testing"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
)

func TestEnvironmentAfterCdIsExactOrUnsupported(t *testing.T) {
	for _, command := range []string{
		"cd /tmp; env", "id; cd /tmp; env", "echo $(id); cd /tmp; printenv", "cd /tmp; id; cd /etc; env", "id; cd /tmp; env; true", "id; cd /tmp; env | cat",
		"id; cd /tmp; export A; env; true", "id; cd /tmp; export HOME; env; true", "id; cd /tmp; (export A=1); env; true", "id; unset OLDPWD; export OLDPWD; id; cd /tmp; env; true",
	} {
		t.Run(command, func(t *testing.T) { openPair(t, "root").compare(runCommand(command)) })
	}
	pair := openPair(t, "root")
	pair.expectExact(startTerminal("xterm", 80))
	pair.expectExact(typeLine("env"))
	pair.expectExact(typeLine("cd /tmp"))
	pair.expectExact(typeLine("printenv OLDPWD"))
	pair.compare(typeLine("env"))
	for _, line := range []string{"export A=1; env", "cd /etc; env", "id; cd -; env"} {
		pair.expectExact(typeLine(line))
	}
}

func TestRareStdinIsExactOrUnsupported(t *testing.T) {
	for _, command := range []string{
		"cd /tmp; echo a >-; echo a | wc", "cd /tmp; echo a >f; grep a <f >>f", "cd /tmp; echo a >f; cat <f >>f",
		"wc -c </tmp", "tee </tmp", "tr a b </tmp", "xargs </tmp", "grep a </tmp", "bash </tmp",
	} {
		t.Run(command, func(t *testing.T) { openPair(t, "root").compare(runCommand(command)) })
	}
}

func TestParentOfAFileIsExactOrUnsupportedInSFTP(t *testing.T) {
	for _, path := range strings.Fields("/etc/passwd/.. /etc/passwd/. /etc/passwd/../group /etc/passwd/a /etc/missing/.. /etc/passwd/") {
		t.Run(path, func(t *testing.T) {
			pair := openPair(t, "root")
			pair.expectExact("", (*probe.Client).StartSFTP)
			for _, request := range [][]byte{sftpRequests[0], encodeRequest(sftpRealpath, path)} {
				pair.compare(string(request), func(c *probe.Client) probe.Reply { return c.RequestSFTP(request) })
			}
		})
	}
}

func TestClearAfterAPasteEscalates(t *testing.T) {
	pair := openPair(t, "root")
	pair.expectExact(startTerminal("xterm", 80))
	pair.typeKeys("\x1b[200~id\x1b[201~")
	pair.cheap.SendKeys("\f")
	if !readFirstOutput(pair.cheap).Has(protocol.Approximate) {
		t.Error("the redrawn line lacks Approximate")
	}
}
