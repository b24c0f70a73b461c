package visits

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func (v visitor) waitForGauge(node, name string, expected float64) {
	v.t.Helper()
	testenv.WaitUntil(v.t, fmt.Sprint(name, " of ", node, " is ", expected), func() bool {
		value, err := monitor.SumGauge(v.RunCLI(v.t, "metrics", node), name)
		return err == nil && float64(value) == expected
	})
}

func TestWritesWithoutASlotSurviveTheirProxy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3, "modbus": 1}})
	v, modbus := c.newVisitor(t, "ssh"), c.newVisitor(t, "modbus")
	busy, alone := v.withSource(1), v.withSource(2)
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	v.drainFullMachine()

	t.Log("a proxy is lost for good")
	v.uploadWithSFTP(strings.Repeat("x", 3<<20), "/tmp/upload")
	shell := busy.openClient()
	shell.expectLine("echo first >> /tmp/f; echo written", "written")
	// ssh may print stdout before an earlier stderr.
	replies := []string{shell.runLine(trigger + " >> /tmp/f\necho second >> /tmp/f; echo written")}
	for len(replies) < 2 || !slices.Contains(replies, "written") {
		reply, err := shell.output.ReadString('\n')
		testenv.RequireNoError(t, err)
		replies = append(replies, strings.TrimSpace(reply))
	}
	writtenIndex := slices.Index(replies, "written")
	for _, reply := range slices.Delete(replies, writtenIndex, writtenIndex+1) {
		expectContains(t, reply, "fork")
	}
	shell.logOut()
	socket := modbus.dial(1)[0]
	modbus.exchangeFrame(socket, "000100000006010600000007")
	fmt.Fprint(socket, "These bytes are no frame, and pin the session.")
	socket.Close()
	modbus.waitUntilLogged(`"protocol":"modbus"`, `"end_time"`)
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	testenv.RequireNoError(t, c.Kill("proxy-1"))

	t.Log("the only remaining proxy restarts")
	testenv.WaitUntil(t, "proxy-2 serves", func() bool {
		return runInParallel(8, func(index int) string { return v.withSource(20 + index).runOnce("echo up") })["up"] == 8
	})
	alone.expectOnce("echo content > /tmp/f", "")
	testenv.RequireNoError(t, c.Kill("proxy-2"))
	testenv.RequireNoError(t, c.Restart("proxy-2"))
	testenv.WaitUntil(t, "proxy-2 serves again", func() bool { return v.withSource(30).runOnce("echo up") == "up" })

	expectWrites := func() {
		v.expectOnce("wc -c < /tmp/upload", fmt.Sprint(3<<20+1))
		busy.expectOnce("cat /tmp/f", "first\nsecond")
		alone.expectOnce("cat /tmp/f", "content")
		expectContains(t, modbus.runMbpoll(), "[1]: \t7")
	}
	expectWrites()

	t.Log("slots have the same files")
	c.RunCLI(t, "drain", "full-1", "--undo")
	testenv.WaitUntil(t, "a slot is available", func() bool { return v.withSource(31).runOnce(trigger) == triggerReply })
	for _, source := range []visitor{v, busy, alone} {
		source.expectOnce(trigger, triggerReply)
	}
	expectWrites()
	v.expectOnce("tr -d x < /tmp/upload | wc -c", "1")
}

func TestLongTranscriptIsHandedOffAfterATakeover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	shell := v.openClient()
	const lineSize, lineCount = 30_000, 100
	for range lineCount {
		shell.expectLine("echo "+strings.Repeat("x", lineSize-1)+" >> /tmp/f; echo written", "written")
	}
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	v.waitForGauge("proxy-1", "sessions_checkpointed", 1)
	v.waitUntilLogged(`"tier":"cheap"`)
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	shell.expectLine(trigger, triggerReply)
	shell.expectLine("wc -c < /tmp/f", fmt.Sprint(lineSize*lineCount))
}

// The grace period makes the owners keep a lost proxy's tokens for longer than a client waits.
func TestLoginsAroundTheKillOfAProxy(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	c := startCluster(t, lab.Options{
		Binary: failpoints.Binary, AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 1},
		// After standby_timeout, a login would succeed without a copy on the stalled standby.
		Sessions: config.Sessions{LeaseGracePeriod: 6 * clientTimeout, StandbyTimeout: time.Minute, TakeoverTimeout: 2 * time.Minute},
	})
	v := c.newVisitor(t, "ssh")
	first, returning, unauthenticated := v.withSource(1), v.withSource(2), v.withSource(3)
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	unauthenticated.dial(1)
	v.waitForGauge("agent-1", "visits_owned", 1)
	returning.expectOnce(trigger+" > /tmp/f", "")
	v.openClient().expectLine("echo up", "up")
	v.waitForGauge("proxy-1", "sessions_checkpointed", 1)

	failpoints.SetText("after-login=proxy-1", "1s")
	cheap, full := first.openMultiplexer(), returning.openMultiplexer()
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	for client, expected := range map[*ssh.Client]string{cheap.client: "", full.client: triggerReply + "\n"} {
		output, err := runExec("touch /tmp/f; cat /tmp/f", "")(client)
		testenv.RequireNoError(t, err)
		expectEqual(t, output, expected)
	}
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	testenv.WaitUntil(t, "proxy-2 serves", func() bool { return v.withSource(4).runOnce("echo up") == "up" })
	unauthenticated.expectOnce("echo up", "up")
}
