package shell_test

import (
	"testing"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func TestHereStringsAndNestedShellsMatchSandbox(t *testing.T) {
	pair := openPair(t, "root")
	for _, command := range []string{
		"x='a  b'; cat <<< $x", "awk '{print $1}' <<< $(uname -a)", "cat <<< $missing", "cat <<< /etc/host*", "cat <<< ~", "! exit 3",
		"cd /bin; sh -c pwd", "cd /bin; cd /tmp; bash -c 'cd -'", "cd /tmp; PWD=/etc OLDPWD=/missing bash -c 'pwd; cd -'", "echo 'printenv _' | bash -s",
	} {
		pair.expectExact(runCommand(command))
	}
}

func TestResultThatDependsOnUnmodeledStateIsRefused(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	for _, command := range []string{
		"{ head -n 1; sort; } < /etc/passwd", "{ grep -m1 root; cat; } < /etc/passwd", "{ sed 1q; cat; } < /etc/passwd", "echo ab | { head -c 1; cat; }",
		`printf 'cat > /tmp/b\ndata\n' | bash`, "echo env | bash -s", "SECONDS=100; echo $SECONDS", "GLOBIGNORE=/etc/hosts; echo /etc/host*",
	} {
		expectRefusal(t, command, client.RunCommand(command))
	}
}

func TestReadOnlyUploadMatchesSandbox(t *testing.T) {
	pair := openPair(t, "admin")
	pair.expectExact("scp -t /tmp", func(c *probe.Client) probe.Reply {
		c.Start(shell.KindExec, "scp -t /tmp")
		c.SendStdin("C0444 2 a\na\n\x00")
		return c.Finish()
	})
	pair.expectExact(runCommand("ls -l /tmp/a; cat /tmp/a"))
}

func TestDownloadOfAGaugeEscalates(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	client.StartSFTP()
	client.RequestSFTP(encodeRequest(sftpOpen, "/proc/meminfo", readFlags, 0))
	for _, request := range [][]byte{encodeRequest(sftpStat, "/proc/meminfo"), encodeRequest(sftpRead, firstHandle, int64(0), 32768)} {
		if reply := client.RequestSFTP(request); !reply[0].Has(protocol.Approximate) {
			t.Errorf("the reply to %q has the flags %#x, expected Approximate", request, reply[0].Flags)
		}
	}
}

func TestSFTPHandlesMatchSandbox(t *testing.T) {
	pair := openPair(t, "root")
	pair.expectExact("", (*probe.Client).StartSFTP)
	for _, request := range [][]byte{
		sftpRequests[0], encodeRequest(sftpOpen, "/tmp/a", createFlags, 0), encodeRequest(sftpOpen, "/tmp/b", createFlags, 0),
		encodeRequest(sftpWrite, secondHandle, int64(0), "new"), encodeRequest(sftpExtended, "posix-rename@openssh.com", "/tmp/b", "/tmp/a"),
		encodeRequest(sftpFsetstat, firstHandle, sizeAttribute, int64(0)), encodeRequest(sftpClose, firstHandle), encodeRequest(sftpClose, secondHandle),
		encodeRequest(sftpOpen, "/tmp/a", readFlags, 0), encodeRequest(sftpFsetstat, secondHandle, sizeAttribute, int64(0)),
		encodeRequest(sftpRead, secondHandle, int64(0), 100),
	} {
		pair.expectExact(string(request), func(c *probe.Client) probe.Reply { return c.RequestSFTP(request) })
	}
	if !pair.cheap.RequestSFTP(encodeRequest(sftpOpendir, "/tmp")).Has(protocol.Unsupported) {
		t.Error("the order of a directory with a replaced entry is supported")
	}
}

func TestLimitsOfASlotsMountsAreLeftToIt(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	uploadFile(client, "/tmp/large", 2240) // 70 MiB
	for _, command := range []string{"cp /tmp/large /dev/shm", "cp /tmp/large /run", "touch /tmp/a; mv /tmp/a /dev/shm"} {
		expectRefusal(t, command, client.RunCommand(command))
	}
	if client.RunCommand("rm /tmp/large; cd /dev/shm; echo a > a; mv a b").Has(protocol.Unsupported) {
		t.Error("a small file in /dev/shm is unsupported")
	}
}

func TestUpKeyWithoutHistoryMatchesSandbox(t *testing.T) {
	pair := openPair(t, "root")
	pair.expectExact(startTerminal("xterm", 80))
	pair.typeKeys("\x1b[Aid|\r")
}

func TestUnknownTerminalStateEscalates(t *testing.T) {
	pressUp := func(c *probe.Client) probe.Reply { return c.TypeLine("\x1b[A") }
	for name, test := range map[string]struct {
		term  string
		lines []string
		run   func(*probe.Client) probe.Reply
	}{
		"joined lines":       {"xterm", []string{"true &&", "true"}, pressUp},
		"quick substitution": {"xterm", []string{"echo abc"}, func(c *probe.Client) probe.Reply { return c.TypeLine("^abc^def") }},
		"padding": {"vt100", nil, func(c *probe.Client) probe.Reply {
			c.Send(protocol.Message{Kind: shell.KindResize, Flags: protocol.Continue, Data: []byte(`{"columns":60,"rows":24}`)})
			return readFirstOutput(c)
		}},
	} {
		client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
		client.StartTerminal(test.term, 80)
		for _, line := range test.lines {
			client.TypeLine(line)
		}
		if reply := test.run(client); !reply.Has(protocol.Unsupported) {
			t.Errorf("%s: the reply %q lacks Unsupported", name, reply.GetText(shell.KindData))
		}
	}
}

func TestShellThatReadsOpaqueStdinEscalates(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	for command, expected := range map[string]bool{"id; bash": true, "cat | bash": true, "cat": false} {
		client.Start(shell.KindExec, command)
		client.Send(protocol.Message{Kind: shell.KindData, Flags: protocol.Continue | protocol.Stream | protocol.Opaque, Data: []byte("cat /proc/version\n")})
		if actual := client.Finish().Has(protocol.Approximate); actual != expected {
			t.Errorf("%q: Approximate is %t, expected %t", command, actual, expected)
		}
	}
}
