package full

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func expectMatch(t *testing.T, actual, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(actual) {
		t.Errorf("output %q does not match %q", actual, pattern)
	}
}

func TestExecReportsOutputAndExit(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	for command, expected := range map[string]reply{
		"echo a; echo b >&2; exit 5":  {shell.KindData: "a\n", shell.KindStderr: "b\n", shell.KindExitStatus: "5"},
		"kill -TERM $$":               {shell.KindExitSignal: "TERM"},
		"(sleep 0.1; echo late) &":    {shell.KindData: "late\n", shell.KindExitStatus: "0"},
		"yes | head -c 1000000 >&2":   {shell.KindStderr: strings.Repeat("y\n", 500_000), shell.KindExitStatus: "0"},
		"echo $LANG >/dev/stdout; cd": {shell.KindData: "C.UTF-8\n", shell.KindExitStatus: "0"},
	} {
		expected[shell.KindEOF], expected[shell.KindClose] = "", ""
		client.startChannel(shell.Setup{Environment: []string{"LANG=C.UTF-8"}}, shell.KindExec, command)
		if diff := cmp.Diff(expected, client.readExchange()); diff != "" {
			t.Errorf("%s (-expected +actual):\n%.2000s", command, diff)
		}
	}
}

func TestCommandReachesBashUnchanged(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	client.expectOutput("echo \xff\xfe", "\xff\xfe\n")
	for length, expected := range map[int]string{
		131_000: "131001\n", 140_000: "/bin/bash: Argument list too long\n", 250_000: "/bin/bash: Argument list too long\n",
	} {
		if actual := client.runCommand("wc -c <<<" + strings.Repeat("x", length)); actual != expected {
			t.Errorf("a command of %d bytes printed %q, expected %q", length, actual, expected)
		}
	}
}

func TestOrphanIsReaped(t *testing.T) {
	logIn(t, startMachine(t, Options{}), "root").expectOutput(
		"pid=$(sleep 0.1 >/dev/null & echo $!); while kill -0 $pid 2>/dev/null; do sleep 0.05; done", "")
}

func TestFollowerWithoutProgramTakesNoSandbox(t *testing.T) {
	network := recordingNetwork{calls: make(chan string, 8)}
	_, client := openFollower(t, startMachine(t, Options{Network: network}), newBinding("ssh", "root"))
	client.channel++
	client.sendJSON(shell.KindSetup, shell.Setup{Environment: []string{"LANG=C"}})
	if len(network.calls) != 0 {
		t.Errorf("before any program, the network had the call %q", <-network.calls)
	}
	client.send(shell.KindExec, 0, "echo $LANG")
	expectMatch(t, client.readExchange()[shell.KindData]+<-network.calls, "^C\nbind ")
}

func TestShellWithoutTerminalRunsUntilEOF(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	client.startChannel(shell.Setup{}, shell.KindShell, "")
	client.send(shell.KindData, protocol.Continue|protocol.Submit, "sleep 0.1; echo $0\n")
	client.send(shell.KindEOF, protocol.Continue, "")
	expectMatch(t, client.readExchange()[shell.KindData], `(?s)^Linux web-07 .*\n-bash\n$`)
}

func TestSignalAndCloseEndAChannel(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	client.startChannel(shell.Setup{}, shell.KindExec, "sleep 600")
	client.send(shell.KindSignal, protocol.Continue, "KILL")
	expectMatch(t, client.readExchange()[shell.KindExitSignal], "^KILL$")

	client.startChannel(shell.Setup{}, shell.KindExec, "sleep 600")
	client.send(shell.KindClose, protocol.Continue, "")
	if diff := cmp.Diff(reply{shell.KindClose: ""}, client.readExchange()); diff != "" {
		t.Errorf("reply to KindClose (-expected +actual):\n%s", diff)
	}
	client.send(shell.KindData, protocol.Continue, "ignored")
	client.expectOutput("echo next", "next\n")
}

func TestUnreadStdinDoesNotDelayOtherChannels(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	client.startChannel(shell.Setup{}, shell.KindExec, "sleep 600")
	client.send(shell.KindData, protocol.Continue, strings.Repeat("x", protocol.MaxDataSize))
	client.expectOutput("echo next", "next\n")
}

func TestHalfCloseAnswersEarlierInput(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	client.startChannel(shell.Setup{}, shell.KindExec, "cat; sleep 0.1; echo done")
	client.send(protocol.KindCloseWrite, 0, "")
	expectMatch(t, client.readExchange()[shell.KindData], "^done\n$")
	if _, err := client.conn.Read(); !errors.Is(err, io.EOF) {
		t.Errorf("Read returned %v, expected io.EOF", err)
	}
}

func TestTerminal(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	expectMatch(t, client.startTerminal(), `(?s)^Linux web-07 .*\r\nroot@web-07:~# $`)
	expectMatch(t, client.typeLine("stty size"), "^stty size\r\n24 120\r\nroot@web-07:~# $")
	expectMatch(t, client.typeLine("w"), `root +pts/0 +198\.51\.100\.7 `)
	client.sendJSON(shell.KindResize, shell.Size{Columns: 120, Rows: 40})
	testenv.WaitUntil(t, "the terminal has 40 rows", func() bool {
		return strings.Contains(client.typeLine("stty size"), "40 120")
	})
}

func TestTerminalAppliesModesAndDeliversFinalOutput(t *testing.T) {
	const disableONLCR = "\x48\x00\x00\x00\x00\x00"
	client := logIn(t, startMachine(t, Options{}), "root")
	setup := shell.Setup{Terminal: &shell.Terminal{Modes: []byte(disableONLCR)}}
	for range 20 {
		client.startChannel(setup, shell.KindExec, "trap '' HUP; sleep 600 & yes | head -n 50000")
		if output := client.readExchange()[shell.KindData]; output != strings.Repeat("y\n", 50_000) {
			t.Fatalf("output has %d bytes, expected 100000", len(output))
		}
	}
	client.expectOutput("who", "")
}

func TestSlotTakesIdentityOfBinding(t *testing.T) {
	machine := startMachine(t, Options{})
	for user, expected := range map[string]string{
		"root":  "0 root root /root\n",
		"admin": "1000 admin admin /home/admin\n",
	} {
		client := logIn(t, machine, user)
		client.expectOutput("touch a; echo $(id -u) $(whoami) $(stat -c %G a) $PWD >/dev/stdout", expected)
		client.expectOutput("hostname; cat /etc/hostname", "web-07\nweb-07\n")
		client.expectOutput("echo $SSH_CONNECTION", "198.51.100.7 40123 203.0.113.9 22\n")
		client.expectOutput("grep btime /proc/stat", fmt.Sprintf("btime %d\n", testBootTime.Unix()))
	}
}

func TestPIDsFollowThePlan(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	plan := shell.NewPIDPlan(newBinding("ssh", "root"))
	for range 100 {
		client.expectOutput("echo $$", fmt.Sprintln(plan.Advance()+1))
	}
	client.startTerminal()
	plan.Advance()
	expectMatch(t, client.typeLine("sleep 600 &"), fmt.Sprintf(`\[1\] %d\r`, plan.Advance()+1))
}

func TestSlotsLookEqualAndOrdinary(t *testing.T) {
	const command = `ps aux | head -n 8; cat /proc/mounts /proc/1/{cgroup,cmdline,environ,status} /etc/passwd
		readlink /proc/1/exe; df / /run; env; ls -l /etc /root; ls -a / /tmp; cat /proc/2/comm`
	first := logIn(t, startMachine(t, Options{}), "root").runCommand(command)
	logIn(t, startMachine(t, Options{}), "root").expectOutput(command, first)
	expectMatch(t, first, `(?m)^root +1 .* /sbin/init$`)
	if found := regexp.MustCompile(`(?i)decoy|sandbox|\.test|GOMAXPROCS|defunct|denied|no such`).FindString(first); found != "" {
		t.Errorf("output contains %q:\n%s", found, first)
	}
}

func TestStateLastsAsLongAsTheSlot(t *testing.T) {
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	first := openShell(t, slot, binding)
	first.expectOutput("sleep 600 &>/dev/null & echo $! >/tmp/pid", "")
	testenv.RequireNoError(t, first.conn.Close())

	second := openShell(t, slot, binding)
	second.expectOutput("kill -0 $(cat /tmp/pid) && echo running", "running\n")
	testenv.RequireNoError(t, slot.Close())
	if _, err := second.conn.Read(); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("Read on a destroyed slot returned %v, expected a failure other than io.EOF", err)
	}
	logIn(t, machine, "root").expectOutput("ls /tmp; pgrep sleep", "")
}

// sendSFTP encodes each string field with its length.
func (c *shellClient) sendSFTP(packetType byte, fields ...any) {
	packet := []byte{0, 0, 0, 0, packetType}
	for _, field := range fields {
		if text, ok := field.(string); ok {
			packet = append(binary.BigEndian.AppendUint32(packet, uint32(len(text))), text...)
		} else {
			packet, _ = binary.Append(packet, binary.BigEndian, field)
		}
	}
	binary.BigEndian.PutUint32(packet, uint32(len(packet)-4))
	c.send(shell.KindSFTP, 0, string(packet))
}

// openSFTPFile starts an SFTP channel, and opens path for writing.
func (c *shellClient) openSFTPFile(path string) (handle string) {
	const initType, openType, writeAndCreate, handleOffset = 1, 3, 0x0a, 13
	c.startChannel(shell.Setup{}, shell.KindSubsystem, "sftp")
	c.readExchange()
	c.sendSFTP(initType, uint32(3))
	c.readExchange()
	c.sendSFTP(openType, uint32(0), path, uint32(writeAndCreate), uint32(0))
	return c.readExchange()[shell.KindSFTP][handleOffset:]
}

// uploadFile keeps 64 requests outstanding, as OpenSSH's client does.
func (c *shellClient) uploadFile(path, content string) {
	const writeType, chunkSize, window = 6, 32 << 10, 64
	handle := c.openSFTPFile(path)
	chunkCount := (len(content) + chunkSize - 1) / chunkSize
	for index := range chunkCount + window {
		if offset := index * chunkSize; index < chunkCount {
			c.sendSFTP(writeType, uint32(index), handle, uint64(offset), content[offset:min(offset+chunkSize, len(content))])
		}
		if index >= window {
			c.readExchange()
		}
	}
}

func TestSFTPUploadOf50MB(t *testing.T) {
	testenv.RequireProgram(t, "/usr/lib/openssh/sftp-server")
	content := make([]byte, 50_000_000)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	client := logIn(t, startMachine(t, Options{}), "root")
	client.uploadFile("/tmp/upload", string(content))
	client.expectOutput("sha256sum </tmp/upload", fmt.Sprintf("%x  -\n", sha256.Sum256(content)))
}

func TestSCPUpload(t *testing.T) {
	testenv.RequireProgram(t, "scp")
	client := logIn(t, startMachine(t, Options{}), "root")
	client.startChannel(shell.Setup{}, shell.KindExec, "scp -t /tmp")
	client.send(shell.KindData, protocol.Continue, "C0644 3 file\na\x00b\x00")
	client.send(shell.KindEOF, protocol.Continue, "")
	expectMatch(t, client.readExchange()[shell.KindExitStatus], "^0$")
	client.expectOutput("cat /tmp/file", "a\x00b")
}

// Identifier translation would alter file contents that are not Opaque.
func TestSCPDownloadIsOpaque(t *testing.T) {
	testenv.RequireProgram(t, "scp")
	client := logIn(t, startMachine(t, Options{}), "root")
	client.startChannel(shell.Setup{}, shell.KindExec, "scp -f /etc/hostname")
	client.send(shell.KindData, protocol.Continue, "\x00\x00\x00")
	var opaque []byte
	for ended := false; !ended; {
		message, err := client.conn.Read()
		testenv.RequireNoError(t, err)
		if ended = message.Has(protocol.End); message.Has(protocol.Opaque) {
			opaque = append(opaque, message.Data...)
		}
	}
	expectMatch(t, string(opaque), "^C0644 7 hostname\nweb-07\n\x00$")
}
