package visits

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

const startDaemon = "nohup sleep 999 &>/dev/null & "

func (v visitor) waitForNodeLog(node, text string) {
	v.t.Helper()
	testenv.WaitUntil(v.t, node+" has logged "+text, func() bool { return bytes.Contains(v.readNodeLog(node), []byte(text)) })
}

func (v visitor) readNodeLog(node string) []byte {
	log, _ := os.ReadFile(filepath.Join(v.Directory, lab.LogDirectoryName, node+".log"))
	return log
}

func (v visitor) terminateNode(name string) { //nolint:unparam // it applies to any node
	status, err := v.Status()
	testenv.RequireNoError(v.t, err)
	for _, node := range status.Nodes {
		if node.Name == name {
			testenv.RequireNoError(v.t, unix.Kill(node.PID, unix.SIGTERM))
			testenv.WaitUntil(v.t, name+" has exited", func() bool { return unix.Kill(node.PID, 0) != nil })
		}
	}
}

func TestVisitsSurviveEvictionAndARestartOfTheirHost(t *testing.T) {
	t.Parallel()
	const sessionLimit, retentionLimit = 2, 20
	c := startCluster(t, lab.Options{
		AgentCount: 1, FullCount: 1, FullSessionLimit: sessionLimit, CheapCounts: map[string]int{"ssh": 3, "postgres": 1, "mysql": 1, "modbus": 1},
	})
	v, modbus := c.newVisitor(t, "ssh"), c.newVisitor(t, "modbus")
	databases := []visitor{c.newVisitor(t, "postgres"), c.newVisitor(t, "mysql")}
	daemon := v.withSource(200)
	daemon.expectOnce("echo kept > /tmp/f; "+startDaemon+trigger, triggerReply)
	v.expectOnce("echo root:replaced | chpasswd; rm /etc/motd", "")
	for _, database := range databases {
		database.expectOnce("CREATE TABLE t (v int); INSERT INTO t VALUES (7)", "")
	}
	socket := modbus.dial(1)[0]
	modbus.exchangeFrame(socket, "000100000006010600000007")
	socket.Close()
	for index := 1; index <= retentionLimit+2; index++ {
		v.withSource(index).expectOnce(fmt.Sprintf("echo %d > /tmp/f; %s", index, trigger), triggerReply)
	}
	expectWrites := func() {
		t.Helper()
		v.withLogin("root", "replaced").expectOnce("test -e /etc/motd || echo removed", "removed")
		for _, database := range databases {
			database.expectOnce("SELECT v FROM t", "7")
		}
		expectContains(t, modbus.runMbpoll(), "[1]: \t7")
		for _, index := range []int{1, retentionLimit} {
			v.withSource(index).expectOnce("cat /tmp/f", fmt.Sprint(index))
		}
	}
	expectWrites()
	daemon.expectOnce("pgrep -c sleep", "1")

	connected := v.withSource(2).openClient()
	value := connected.runLine("head -c 9 /dev/urandom | base64 | tee /tmp/f")
	v.terminateNode("full-host-1")
	earlyReply := make(chan string)
	go func() { earlyReply <- v.withSource(1).runOnce("cat /tmp/f") }()
	restartHost := func(savedIndex int) {
		testenv.RequireNoError(t, c.Restart("full-host-1"))
		testenv.WaitUntil(t, "the host serves a saved visit", func() bool { return v.withSource(savedIndex).runOnce("pwd") == "/root" })
	}
	restartHost(4)
	expectEqual(t, <-earlyReply, "1")
	expectWrites()
	v.withSource(2).expectOnce("cat /tmp/f", value)
	daemon.expectOnce("echo $(cat /tmp/f; pgrep -c sleep; last | grep -c ^reboot)", "kept 0 2")

	t.Log("a crash loses no slot, and rolls none back")
	v.withSource(1).expectOnce("echo newer > /tmp/f", "")
	daemon.expectOnce("echo newer > /tmp/f; "+startDaemon+trigger, triggerReply)
	for _, database := range databases {
		database.expectOnce("UPDATE t SET v = 8", "")
	}
	socket = modbus.dial(1)[0]
	modbus.exchangeFrame(socket, "000100000006010600000008")
	socket.Close()
	restartHost(5)
	v.withSource(1).expectOnce("cat /tmp/f", "newer")
	daemon.expectOnce("echo $(cat /tmp/f; pgrep -c sleep; last | grep -c ^reboot)", "newer 0 3")
	for _, database := range databases {
		database.expectOnce("SELECT v FROM t", "8")
	}
	expectContains(t, modbus.runMbpoll(), "[1]: \t8")
	v.withSource(3).expectOnce("cat /tmp/f", "3")
}

func TestEvictedConnectionKeepsItsFiles(t *testing.T) {
	t.Parallel()
	const sessionLimit = 8
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, FullSessionLimit: sessionLimit, CheapCounts: map[string]int{"ssh": sessionLimit}})
	var visitors []visitor
	for index := range sessionLimit {
		visitors = append(visitors, c.newVisitor(t, "ssh"))
		visitors[index].openClient().expectLine(fmt.Sprintf("echo %d > /tmp/f; %s", index, trigger), triggerReply)
	}
	visitors[0].withSource(1).expectOnce(trigger, triggerReply)
	visitors[0].waitForNodeLog("agent-1", "slots are scarce")
	for index, v := range visitors {
		v.expectOnce("cat /tmp/f", fmt.Sprint(index))
	}
}
