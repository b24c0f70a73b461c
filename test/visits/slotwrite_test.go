package visits

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
)

// startOnOneHost returns a cluster whose slots are on used until spare restarts.
func startOnOneHost(t *testing.T, options lab.Options) (c *cluster, used, spare fullMachine) {
	options.AgentCount, options.FullCount = 3, 2
	c = startCluster(t, options)
	used, spare = c.findFullMachine(t, "full-host-1"), c.findFullMachine(t, "full-host-2")
	testenv.RequireNoError(t, c.Kill(spare.host))
	return c, used, spare
}

func TestWritesThatResembleReadsSurviveTheLossOfTheirHost(t *testing.T) {
	t.Parallel()
	c, used, spare := startOnOneHost(t, lab.Options{CheapCounts: map[string]int{"ssh": 1, "mysql": 1}})
	shell, database := c.newVisitor(t, "ssh"), c.newVisitor(t, "mysql")
	shell.expectOnce("ls -R /usr/share/doc >/dev/null; jobs -x mkdir /root/kept", "")
	database.expectOnce("SELECT count(*) > 0 FROM information_schema.plugins;\nDELIMITER //\nBEGIN NOT ATOMIC CREATE DATABASE kept; END//\nDELIMITER ", "1")
	spare.restart()
	c.waitForArchives(t, used.agent)
	used.eraseDisk()
	shell.expectOnce("ls -d /root/kept", "/root/kept")
	database.expectOnce("SHOW DATABASES LIKE 'kept'", "kept")
}

// waitForCleanVisits also covers connected visits, unlike waitForArchives.
func (c *cluster) waitForCleanVisits(t *testing.T) {
	t.Helper()
	testenv.WaitUntil(t, "the owners call each visit clean", func() bool {
		for _, agent := range []string{"agent-1", "agent-2", "agent-3"} {
			if count, err := monitor.SumGauge(c.RunCLI(t, "metrics", agent), "visits_unarchived"); err != nil || count > 0 {
				return false
			}
		}
		return true
	})
}

func TestIdleVisitsSurviveTheLossOfTheirHost(t *testing.T) {
	t.Parallel()
	c, used, spare := startOnOneHost(t, lab.Options{CheapCounts: map[string]int{"ssh": 1}})
	v := c.newVisitor(t, "ssh")
	const write, visitCount = "echo kept >> /tmp/f; " + trigger, 6
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	v.withSource(0).expectOnce(trigger, triggerReply)
	v.withSource(0).openClient().expectLine(write, triggerReply)
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.RunCLI(t, "drain", "proxy-1", "--wait")

	volatile := v.withSource(1).openClient()
	volatile.expectLine(write, triggerReply)
	volatile.runLine("cat /proc/self/stat")

	v.withSource(2).openClient().expectLine(trigger, triggerReply)
	v.withSource(2).expectOnce(write, triggerReply)

	v.withSource(3).openClient().expectLine(write+"; sleep 600", triggerReply)

	v.withSource(4).expectOnce("echo kept > /tmp/f", "")
	v.withSource(4).uploadWithSFTP(strings.Repeat("x", 10_000), "/tmp/logged")
	v.waitUntilLogged(`"source":"`+v.withSource(4).source.String()+":", `"end_time"`, "/tmp/logged")
	replayable := v.withSource(4).openClient()
	replayable.expectLine(trigger, triggerReply)

	resumed := v.withSource(5).openClient()
	resumed.expectLine(trigger+"; python3 -c ''", triggerReply)
	spare.restart()
	c.waitForCleanVisits(t)
	resumed.expectLine(write, triggerReply)
	c.waitForCleanVisits(t)

	testenv.RequireNoError(t, c.Kill(used.host))
	replayable.expectLine("wc -c < /tmp/logged", "10001")
	expectInParallel(t, visitCount, "kept", func(index int) string { return v.withSource(index).runOnce("cat /tmp/f") })
}

func TestArchiveReplacesASuspendedSlotThatCannotBeRestored(t *testing.T) {
	t.Parallel()
	c, used, _ := startOnOneHost(t, lab.Options{CheapCounts: map[string]int{"ssh": 1}})
	v := c.newVisitor(t, "ssh")
	v.expectOnce("echo kept > /tmp/f; "+trigger, triggerReply)
	c.waitForArchives(t, used.agent)
	v.terminateNode(used.host)
	testenv.RequireNoError(t, c.Restart(used.host))
	testenv.WaitUntil(t, "the host serves", func() bool { return v.withSource(1).runOnce(trigger) == triggerReply })
	paths, err := filepath.Glob(filepath.Join(used.listDirectories()[0], "*.slot"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the suspended slots are %v with the error %v, expected one", paths, err)
	}
	// Its open fails as on a failing disk, which shows no damage.
	testenv.RequireNoError(t, errors.Join(os.Remove(paths[0]), os.Symlink(paths[0], paths[0])))
	v.expectOnce("cat /tmp/f", "kept")
}

func (c *cluster) waitForSplices(t *testing.T, expectedCount int) {
	t.Helper()
	testenv.WaitUntil(t, "the sessions are spliced", func() bool {
		count := 0
		for _, match := range regexp.MustCompile(`"id":"(\w+)"`).FindAllSubmatch(c.RunCLI(t, "sessions", "list", "--json"), -1) {
			if strings.Contains(string(c.RunCLI(t, "sessions", "show", "--json", string(match[1]))), `"splice"`) {
				count++
			}
		}
		return count >= expectedCount
	})
}

func TestSplicedVisitSurvivesTheLossOfItsHost(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c, used, spare := startOnOneHost(t, lab.Options{CheapCounts: map[string]int{"modbus": 1}, Rules: escalatingReadRules, Sessions: config.Sessions{PacketSplice: true}})
	v := c.newVisitor(t, "modbus")
	socket := v.dial(1)[0]
	v.exchangeFrame(socket, escalatingRead)
	c.waitForSplices(t, 1)
	spare.restart()
	for _, value := range []string{"000b", "000c"} {
		v.exchangeFrame(socket, "00010000000601060000"+value)
		c.waitForCleanVisits(t)
	}
	testenv.RequireNoError(t, c.Kill(used.host))
	expectEqual(t, v.exchangeFrame(v.dial(1)[0], readRegister), "000100000005010302000c")
}

func TestSnapshotDoesNotProlongARunningStatement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 3, FullCount: 1, CheapCounts: map[string]int{"postgres": 1}})
	v := c.newVisitor(t, "postgres")
	database := v.openClient()
	// Over 1 MiB of changes are replaced by a snapshot once the slot is idle, which it is during the next statement.
	database.expectLine("CREATE TABLE t AS SELECT gen_random_uuid() FROM generate_series(1, 80000); SELECT 1", "1")
	// A restart of the wait would add the 2 s of idleness that precede the snapshot.
	const sleepSeconds, limitSeconds = 8, 10
	database.expectLine(fmt.Sprintf("SELECT clock_timestamp() < statement_timestamp() + '%d s' FROM pg_sleep(%d)", limitSeconds, sleepSeconds), "t")
	if v.sumCounters("slot_archives_total", "saved") == 0 {
		t.Error("the slot was not saved during the statement")
	}
}

func TestLoginBesideAnIdleConnectionLeavesASilentHost(t *testing.T) {
	t.Parallel()
	c, used, spare := startOnOneHost(t, lab.Options{CheapCounts: map[string]int{"ssh": 1}, Sessions: config.Sessions{LeaseGracePeriod: 10 * time.Minute}})
	v := c.newVisitor(t, "ssh")
	v.openClient().expectLine("echo kept > /tmp/f; python3 -c ''; "+trigger, triggerReply)
	spare.restart()
	c.waitForCleanVisits(t)
	testenv.RequireNoError(t, c.Pause(used.host))
	v.expectOnce("cat /tmp/f", "kept") // The client's timeout is shorter than the grace period.
	testenv.RequireNoError(t, c.Resume(used.host))
}
