package visits

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestRealServersKeepTheirWritesThroughCrashesOfTheirHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{Real: true, AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 1, "s7comm": 1, "postgres": 1, "mysql": 1}})
	v, controller, database := c.newVisitor(t, "ssh"), c.newVisitor(t, "s7comm"), c.newVisitor(t, "postgres")
	exchangeS7 := func(request string) string {
		socket := controller.dial(1)[0]
		defer socket.Close()
		controller.exchangeFrame(socket, connect)
		controller.exchangeFrame(socket, setUp)
		return controller.exchangeFrame(socket, request)
	}
	database.expectOnce("CREATE UNLOGGED TABLE t (v int)", "")
	mysql := c.newVisitor(t, "mysql")
	mysql.expectOnce("CREATE TABLE scratch.t (v int) ENGINE=MEMORY", "")
	for round := 1; round <= 2; round++ {
		word := fmt.Sprintf("%04d", round)
		exchangeS7(writeWord + word)
		expectContains(t, exchangeS7(readWord), "ff040010"+word)
		database.expectOnce(fmt.Sprintf("INSERT INTO t VALUES (%d)", round), "")
		mysql.expectOnce(fmt.Sprintf("INSERT INTO scratch.t VALUES (%d)", round), "")
		value := v.openClient().runLine(startDaemon + "head -c 9 /dev/urandom | base64 | tee /tmp/f")
		testenv.WaitUntil(t, "the slots have recovery records", func() bool {
			records, _ := filepath.Glob(filepath.Join(c.Directory, "data/full-host-1/slots/*.resident"))
			// A machine that is short of process ids makes the host suspend departed visits.
			archives, _ := filepath.Glob(filepath.Join(c.Directory, "data/full-host-1/slots/*.slot"))
			return len(records)+len(archives) == 4
		})
		testenv.RequireNoError(t, c.Restart("full-host-1"))
		testenv.WaitUntil(t, "the host serves the visit", func() bool { return v.runOnce("pwd") == "/root" })
		v.expectOnce("echo $(cat /tmp/f; pgrep -c sleep; last | grep -c ^reboot)", fmt.Sprint(value, " 0 ", round+1))
		expectContains(t, exchangeS7(readWord), "ff040010"+word)
		database.expectOnce("SELECT count(*) FROM t", fmt.Sprint(round))
		mysql.expectOnce("SELECT count(*) FROM scratch.t", fmt.Sprint(round))
	}
}

func TestOldCopyOfAHostsDirectoryRollsNoVisitBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 1, "modbus": 1}})
	v, modbus := c.newVisitor(t, "ssh"), c.newVisitor(t, "modbus")
	unchanged, directory, backup := v.withSource(1), filepath.Join(c.Directory, "data/full-host-1/slots"), filepath.Join(c.Directory, "backup")
	testenv.RequireNoError(t, os.Mkdir(backup, 0o700))
	copyFiles := func(source, target, pattern string) {
		t.Helper()
		expectEqual(t, runCommand(exec.Command("sh", "-c", `cp "$0"/`+pattern+` "$1"`, source, target), ""), "")
	}
	stopHost := func() { v.terminateNode("full-host-1") }
	startHost := func() {
		testenv.RequireNoError(t, c.Restart("full-host-1"))
		c.RunCLI(t, "health", "--wait", "1m")
	}
	for _, writer := range []visitor{v, unchanged} {
		writer.expectOnce("echo first > /tmp/f; "+trigger, triggerReply)
	}
	stopHost()
	copyFiles(directory, backup, "*.slot")
	startHost()
	socket := modbus.dial(1)[0]
	modbus.exchangeFrame(socket, "000100000006010600000007")
	expectContains(t, modbus.runMbpoll(), "[1]: \t7")
	copyFiles(directory, backup, "*.resident")
	modbus.exchangeFrame(socket, "000100000006010600000008")
	socket.Close()
	expectContains(t, modbus.runMbpoll(), "[1]: \t8")
	v.expectOnce("echo second >> /tmp/f", "")

	stopHost()
	testenv.RequireNoError(t, os.RemoveAll(directory))
	testenv.RequireNoError(t, os.Rename(backup, directory))
	startHost()
	unchanged.expectOnce("cat /tmp/f", "first")
	// Either visit is refused unless its archive was complete before the host stopped.
	if reply := v.runOnce("cat /tmp/f"); reply != closedLogin && reply != "first\nsecond" {
		t.Errorf("the output is %q, expected a refusal or both lines", reply)
	}
	if _, register, isServed := strings.Cut(modbus.runMbpoll(), "[1]: \t"); isServed && register != "8" {
		t.Errorf("the register is %q, expected a refusal or 8", register)
	}
}
