package shell_test

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func readFirstOutput(client *probe.Client) probe.Reply {
	return client.ReadUntil(func(probe.Reply) bool { return true })
}

func TestSleepThatDelaysAReplyEscalatesAtItsStart(t *testing.T) {
	for command, expected := range map[string]bool{
		"sleep 0.3; echo a > /tmp/f": true, "echo $(sleep 0.3)": true, "sleep 0.3 &": true, "(sleep 0.3 2>&1 &) | cat": true,
		"sleep 0.01": false, "sleep 600 >/dev/null 2>&1 &": false,
	} {
		client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
		client.Start(shell.KindExec, command)
		if reply := readFirstOutput(client); reply.Has(protocol.Approximate) != expected {
			t.Errorf("%q: the first output is %+v, expected Approximate to be %t", command, reply, expected)
		}
	}
}

func TestReplayedJobFollowsOriginalTimes(t *testing.T) {
	binding, conn := newBinding("root"), &replayingConn{originalTime: time.Second}
	binding.StartTime = time.Now().Add(-time.Hour)
	client := openClient(t, func(binding protocol.Binding) (_ protocol.Conn, err error) {
		conn.Conn, err = getFixture(t).emulator.Open(binding)
		return conn, err
	}, binding)
	pid := strings.TrimSpace(client.RunCommand("sleep 600 >/dev/null 2>&1 & echo $!").GetText(shell.KindData))
	for _, expected := range []string{"0", "1"} {
		conn.originalTime += 7 * time.Minute
		if actual := client.RunCommand("kill -0 " + pid).GetText(shell.KindExitStatus); actual != expected {
			t.Errorf("kill -0 at %s has the status %q, expected %s", conn.originalTime, actual, expected)
		}
	}
}

func TestShortSleepsOfASessionAddUp(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	if client.RunCommand("sleep 0.15").Has(protocol.Unsupported) || !client.RunCommand("sleep 0.15").Has(protocol.Approximate) {
		t.Error("expected only the second sleep to escalate")
	}
}

func TestEachChangeOfAnOpenFileIsPersistent(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	client.Start(shell.KindExec, "cat > /tmp/f")
	readFirstOutput(client)
	client.SendStdin("data\n")
	if reply := client.Finish(); !reply.Has(protocol.Persistent) {
		t.Errorf("the reply %+v to stdin lacks Persistent", reply)
	}
	client.StartSFTP()
	client.RequestSFTP(encodeRequest(sftpOpen, "/tmp/f", createFlags, 0))
	if reply := client.RequestSFTP(encodeRequest(sftpWrite, firstHandle, int64(0), "data")); !reply.Has(protocol.Persistent) {
		t.Errorf("the reply %+v to an SFTP write lacks Persistent", reply)
	}
}

func TestSessionAnswersProbesWhileACommandWaits(t *testing.T) {
	conn, err := getFixture(t).emulator.Open(newBinding("root"))
	testenv.RequireNoError(t, err)
	openClient(t, func(protocol.Binding) (protocol.Conn, error) { return conn, nil }, protocol.Binding{}).Start(shell.KindExec, "sleep 600")
	prober, ok := conn.(decoy.Prober)
	if !ok {
		t.Fatalf("%T is no decoy.Prober, so the watchdog takes a full stdin for a hang", conn)
	}
	testenv.RequireNoError(t, prober.Probe(t.Context()))
}
