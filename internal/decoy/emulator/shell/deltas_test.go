package shell_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/sftpserver"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func containsText(text string) func(probe.Reply) bool {
	return func(reply probe.Reply) bool { return strings.Contains(reply.GetText(shell.KindData), text) }
}

// Each case returns as soon as the attacker has seen a confirmation, so a later delta would be missing.
func TestDeltaPrecedesItsConfirmation(t *testing.T) {
	for name, write := range map[string]func(*login){
		"exec": func(l *login) { l.RunCommand("echo x > /tmp/f") },
		"running command": func(l *login) {
			l.Start(shell.KindExec, "echo x > /tmp/f; echo saved; cat")
			l.ReadUntil(containsText("saved"))
		},
		"script": func(l *login) {
			l.Start(shell.KindShell, "")
			l.SendStdin("echo x > /tmp/f\necho saved\n")
			l.ReadUntil(containsText("saved"))
		},
		"terminal": func(l *login) {
			l.StartTerminal("xterm", 80)
			l.TypeLine("echo x > /tmp/f")
		},
		"interrupt": func(l *login) {
			l.StartTerminal("xterm", 80)
			l.SendKeys("cat >> /tmp/f; echo late > /tmp/f\r")
			l.SendKeys("x\r")
			l.SendKeys("\x03")
			l.ReadExchange()
		},
		"job": func(l *login) { l.RunCommand("echo x > /tmp/f; sleep 100 >> /tmp/f 2>&1 &") },
		"sftp": func(l *login) {
			l.StartSFTP()
			l.RequestSFTP(encodeRequest(sftpOpen, "/tmp/f", createFlags, 0))
			l.RequestSFTP(encodeRequest(sftpWrite, firstHandle, int64(0), "x\n"))
		},
		"scp": func(l *login) {
			l.Start(shell.KindExec, "scp -t /tmp")
			l.SendStdin("C0644 2 f\nx\n\x00")
			l.ReadUntil(containsText("\x00\x00\x00"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			first := openEmulatorLogin(t, "root")
			write(first)
			if !slices.ContainsFunc(first.conn.deltas, func(delta protocol.Message) bool { return delta.Has(protocol.Persistent) }) {
				t.Error("no delta is Persistent")
			}
			openEmulatorLogin(t, "root", first.conn.deltas...).expectOutput("cat /tmp/f", "x\n")
		})
	}
}

func TestReadsAndRefusalsHaveNoDelta(t *testing.T) {
	first := openEmulatorLogin(t, "root")
	for _, command := range []string{"uname -a; cat /etc/passwd > /dev/null; ls -l /tmp", "echo x > /tmp/f; mkdir /tmp/d; perl", "echo x >> /etc/passwd"} {
		if first.RunCommand(command); len(first.conn.deltas) > 0 {
			t.Fatalf("%q has the deltas %q, expected none", command, first.conn.deltas[0].Data)
		}
	}
	first.RunCommand("echo x > /tmp/f; echo shown; sleep 0.01; rm /tmp/f; perl")
	openEmulatorLogin(t, "root", first.hangUp()...).expectOutput("cat /tmp/f", "x\n")
}

func TestLargeFileStreamsAndIsRestoredWithoutPayload(t *testing.T) {
	const blockCount, blockSize = 300, 32 << 10
	first := openEmulatorLogin(t, "root")
	digest := uploadFile(first.Client, "/tmp/f", blockCount)
	first.RunCommand("cp /tmp/f /tmp/g")
	var stripped []protocol.Message
	totalSize, operationsSize := 0, 0
	for _, message := range first.hangUp() {
		delta, err := protocol.DecodeDelta(message.Data)
		testenv.RequireNoError(t, err)
		stripped = append(stripped, protocol.NewDelta(protocol.Delta{Operations: delta.Operations}))
		totalSize, operationsSize = totalSize+len(message.Data), operationsSize+len(delta.Operations)
	}
	if totalSize > blockCount*blockSize*102/100 || operationsSize > 128<<10 {
		t.Errorf("the deltas have %d bytes, %d of them in operations, expected one copy of %d bytes in payloads", totalSize, operationsSize, blockCount*blockSize)
	}
	second := openEmulatorLogin(t, "root", stripped...)
	second.expectOutput("cd /tmp; sha256sum f g; wc -c g; head -c 100 g | wc -c", fmt.Sprintf("%x  f\n%[1]x  g\n%d g\n100\n", digest, blockCount*blockSize))
	if !second.RunCommand("md5sum /tmp/g").Has(protocol.Unsupported) {
		t.Error("the emulator answered for bytes that only the payload has")
	}
}

func TestReadPastTheRestoredPrefixIsUnsupported(t *testing.T) {
	first := openEmulatorLogin(t, "root")
	uploadFile(first.Client, "/tmp/f", 3)
	deltas := first.hangUp()
	for index, message := range deltas {
		delta, err := protocol.DecodeDelta(message.Data)
		testenv.RequireNoError(t, err)
		deltas[index] = protocol.NewDelta(protocol.Delta{Operations: delta.Operations})
	}
	second := openEmulatorLogin(t, "root", deltas...)
	second.StartSFTP()
	second.RequestSFTP(encodeRequest(sftpOpen, "/tmp/f", readFlags, 0))
	if second.RequestSFTP(encodeRequest(sftpRead, firstHandle, int64(0), 100)).Has(protocol.Unsupported) {
		t.Error("a read of the first 100 bytes is unsupported")
	}
	if !second.RequestSFTP(encodeRequest(sftpRead, firstHandle, int64(0), 255<<10)).Has(protocol.Unsupported) {
		t.Error("the emulator answered a read of the whole file, of which it has only a prefix")
	}
}

func TestSilentUploadIsReportedInBoundedDeltas(t *testing.T) {
	const blockCount = 8
	first := openEmulatorLogin(t, "root")
	first.Start(shell.KindExec, "cat > /tmp/f")
	reportedSize := 0
	for index := range blockCount {
		first.SendStdin(strings.Repeat("x", protocol.MaxDataSize))
		for reportedSize < (index+1)*protocol.MaxDataSize {
			output, err := first.conn.Read()
			testenv.RequireNoError(t, err)
			reportedSize += len(output.Data)
		}
	}
	for _, delta := range first.hangUp() {
		if len(delta.Data) > protocol.MaxDataSize {
			t.Errorf("a delta has %d bytes, expected at most %d", len(delta.Data), protocol.MaxDataSize)
		}
	}
	openEmulatorLogin(t, "root", first.conn.deltas...).expectOutput("wc -c /tmp/f", fmt.Sprintln(blockCount*protocol.MaxDataSize, "/tmp/f"))
}

func TestWriteWithoutAnEncodingIsRefused(t *testing.T) {
	first := openEmulatorLogin(t, "root")
	first.StartTerminal("dumb", 80)
	first.TypeLine("PWD=; n=" + strings.Repeat("n", 250))
	var reply probe.Reply
	for range 17 {
		reply = first.TypeLine("mkdir $n && cd $n")
	}
	if !reply.Has(protocol.Unsupported) {
		t.Error("a path of over 4,095 bytes was created")
	}
	first.Start(shell.KindExec, "scp -t /tmp/f")
	first.SendStdin("T99999999999999 0 0 0\nC0644 0 f\n\x00")
	if !first.Finish().Has(protocol.Unsupported) {
		t.Error("a time beyond the year 9999 was set")
	}
	openEmulatorLogin(t, "root", first.hangUp()...).expectOutput("ls | wc -c", "251\n")
}

func TestQuotaFailsAsAFullDisk(t *testing.T) {
	const quota = 32 << 10
	first := openEmulatorLogin(t, "root")
	first.Send(protocol.NewQuota(quota))
	var reply probe.Reply
	count := 0
	for ; count < quota; count++ {
		if reply = first.RunCommand("echo " + strings.Repeat("x", 999) + " | cat >> /tmp/f"); reply.Has(protocol.Unsupported) {
			break
		}
	}
	if text, status := reply.GetText(shell.KindStderr), reply.GetText(shell.KindExitStatus); text != "cat: write error: No space left on device\n" || status != "1" || count < 10 {
		t.Errorf("write %d printed %q with status %s, expected a full disk after at least 10", count, text, status)
	}
	openEmulatorLogin(t, "root", first.conn.deltas...).expectOutput("wc -c /tmp/f", fmt.Sprintln(1000*count, "/tmp/f"))
	first.expectOutput("rm /tmp/f", "")
	size := 0
	for _, delta := range first.hangUp() {
		size += len(delta.Data)
	}
	if size > quota {
		t.Errorf("the deltas have %d bytes, expected at most %d", size, quota)
	}
}

func TestConnectionsExchangeDeltasBetweenCommands(t *testing.T) {
	first, second := openEmulatorLogin(t, "root"), openEmulatorLogin(t, "root")
	first.StartTerminal("dumb", 80)
	first.TypeLine("mkdir /tmp/d; cd /tmp/d; echo 1 > f")
	second.applyDeltas(first.conn.deltas)
	second.expectOutput("cd /tmp; echo 2 >> d/f; mv d e", "")
	first.applyDeltas(second.conn.deltas)
	first.TypeLine("perl") // Its rollback must not revert the other connection's changes.
	if output := first.TypeLine("cat f /tmp/e/f").GetText(shell.KindData); !strings.Contains(output, "\n1\r\n2\r\n1\r\n2\r\n") {
		t.Errorf("the terminal shows %q, expected both lines twice", output)
	}
}

func TestFollowerTakesVolatileContentAndFindsDifferences(t *testing.T) {
	const command = "cd /tmp; mkdir d; echo a > f; cat /proc/uptime > d/t; echo b > gone; rm gone"
	primary := openEmulatorLogin(t, "root")
	primary.StartTerminal("dumb", 200)
	primary.TypeLine(command)
	deltas := slices.Clone(primary.conn.deltas)
	uptime := primary.RunCommand("cat /tmp/d/t").GetText(shell.KindData)
	for suffix, expected := range map[string]string{
		"": "", "; echo b > f": "checksum", "; echo >> f": "bytes", "; chmod 600 f": "mode", "; rm f": "no such file", "; touch gone": "removal", "; cd d": "channel",
	} {
		binding := newBinding("root")
		binding.BootTime = binding.BootTime.AddDate(-1, 0, 0)
		follower := openLogin(t, getFixture(t).emulator.Open, binding, nil)
		follower.StartTerminal("dumb", 200)
		follower.TypeLine(command + suffix)
		if verdict := follower.checkState(deltas); !strings.Contains(verdict, expected) || expected == "" && verdict != "" {
			t.Errorf("after %q the verdict is %q, expected %q in it", suffix, verdict, expected)
		}
		if isEqual := follower.conn.deltas[0].Command == deltas[0].Command; isEqual != (expected == "" || expected == "channel") {
			t.Errorf("after %q, the equality of the fingerprints is %t", suffix, isEqual)
		}
		follower.expectOutput("cat /tmp/d/t", uptime)
	}
}

func TestLaterLoginHasAccountsLoginRecordsAndKeys(t *testing.T) {
	first := openEmulatorLogin(t, "alice")
	first.StartTerminal("xterm", 80)
	first.TypeLine("mkdir .ssh; echo ssh-ed25519 AAAA > .ssh/authorized_keys2; echo ssh-ed25519 BBBB > .ssh/authorized_keys; chmod 666 .ssh/authorized_keys")
	second := openEmulatorLogin(t, "bob", first.hangUp()...)
	var stored protocol.StoredAccount
	testenv.RequireNoError(t, json.Unmarshal([]byte(second.request(shell.NewAccountQuery(protocol.AccountQuery{User: "alice", NeedsKeys: true}))), &stored))
	if expected := []protocol.KeyFile{{Path: "/home/alice/.ssh/authorized_keys2", Content: "ssh-ed25519 AAAA\n"}}; !slices.Equal(stored.KeyFiles, expected) || len(second.conn.deltas) > 0 {
		t.Errorf("the account is %+v after %d deltas, expected %+v and none", stored, len(second.conn.deltas), expected)
	}
	second.expectOutput("id -u; ls -l /home | awk '{print $3, $9}' | tail -n 2", "1001\nalice alice\nbob bob\n")
	if getFixture(t).persona.Services["ssh"][profile.KeyModelCPUCount] != "" { // Only a sandbox that runs as root follows the host model.
		second.expectOutput("last | head -n 1 | awk '{print $1, $3}'", "alice 198.51.100.23\n")
	}
}

func TestHangUpLetsACommandFinish(t *testing.T) {
	first := openEmulatorLogin(t, "root")
	first.Start(shell.KindExec, "cat > /tmp/f; sleep 0.02; echo 2 >> /tmp/f; echo closed; echo 3 >> /tmp/f")
	first.SendStdin("1\n")
	openEmulatorLogin(t, "root", first.hangUp()...).expectOutput("cat /tmp/f", "1\n2\n")
}

// A slot would end each of these commands with other files than the emulator could report.
func TestChangesThatASlotMakesDifferentlyAreRefused(t *testing.T) {
	for command, user := range map[string]string{
		"{ chmod 4755 small; echo x; } >> small": "root", "echo $RANDOM >> large": "root", "date >> large": "root",
		"touch ~/small; mv ~/small owned": "admin", // mv asks before it fails to replace another user's directory.
	} {
		first := openEmulatorLogin(t, "root")
		uploadFile(first.Client, "/tmp/large", 3)
		first.expectOutput("cd /tmp; mkdir owned/ w; mv w owned/small; touch small; chmod 777 owned", "")
		second := openEmulatorLogin(t, user, first.hangUp()...)
		second.StartTerminal("dumb", 200)
		if !slices.ContainsFunc(second.TypeLine("cd /tmp; "+command), protocol.Message.IsRefusal) {
			t.Errorf("%q is supported, expected a refusal", command)
		}
	}
}

func TestMoveOfAnUnwritableDirectoryMatchesSandbox(t *testing.T) {
	pair := openPair(t, "admin")
	pair.expectExact(runCommand("cd /tmp; mkdir d e; chmod 555 d"))
	for _, client := range []*probe.Client{pair.cheap, pair.full} {
		client.StartSFTP()
		client.RequestSFTP([]byte(sftpserver.InitRequest))
	}
	for _, target := range []string{"/tmp/e/d", "/tmp/renamed"} {
		pair.expectExact(target, func(c *probe.Client) probe.Reply { return c.RequestSFTP(encodeRequest(sftpRename, "/tmp/d", target)) })
	}
}

func TestReplayRepeatsAFullDisk(t *testing.T) {
	const command = "echo x > /tmp/f"
	pair := openPair(t, "root")
	pair.cheap.Send(protocol.NewQuota(0))
	expected := pair.cheap.RunCommand(command)
	index := slices.IndexFunc(expected, protocol.Message.IsRefusal)
	if index < 0 {
		t.Fatalf("the reply %v is no refusal", expected)
	}
	input := protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Data: []byte(command), Command: command}
	actual := pair.full.RunCommand(string(shell.BuildSubstitutes([]protocol.Message{input}, expected[index])[0].Data))
	for _, kind := range []protocol.Kind{shell.KindData, shell.KindStderr, shell.KindExitStatus} {
		if actual.GetText(kind) != expected.GetText(kind) {
			t.Errorf("the output of kind %d is %q on the slot, expected %q", kind, actual.GetText(kind), expected.GetText(kind))
		}
	}
	pair.expectExact(runCommand("cat /tmp/f"))
}
