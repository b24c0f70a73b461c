package faults_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy/standin/journal"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestSessionSurvivesItsProxyInEachHandoffState(t *testing.T) {
	t.Parallel()
	testTakeoverPoints(t, trigger, slices.Concat(heldTriggerCrashPoints, promotionCrashPoints))
}

func TestSessionSurvivesItsProxyInEachVoteState(t *testing.T) {
	t.Parallel()
	testTakeoverPoints(t, risky, slices.Concat(voteCrashPoints, promotionCrashPoints))
}

// testTakeoverPoints kills the owner at each point, and requires the replies of a session without a fault.
func testTakeoverPoints(t *testing.T, subject exchange, points []crashPoint) {
	c := startWithFailpoints(t, labtest.BuildWithFailpoints(t), lab.Options{Sessions: shortGracePeriod})
	for _, point := range points {
		c.RunCLI(t, "drain", "proxy-2", "--wait")
		interrupted := c.startSessionBefore(subject)
		c.RunCLI(t, "drain", "proxy-2", "--undo")
		c.waitForCheckpoints(1)
		c.setCrashPoint("proxy-1", point.pattern)
		if err := interrupted.runExchanges(subject, recipient, subject, recipient); err != nil {
			t.Fatalf("%s: %v", point.state, err)
		}
		c.clearCrashPoint("proxy-1")
		c.checkHistories(interrupted)
		if count := c.readProxyGauge("proxy-2", "sessions_active"); count != 1 {
			t.Fatalf("%s: proxy-2 has %d sessions, expected 1", point.state, count)
		}
		testenv.RequireNoError(t, errors.Join(interrupted.runExchanges(recipient), interrupted.Close()))
		c.waitForExit("proxy-1")
		c.waitForEmptyDecoys()
		testenv.RequireNoError(t, c.Restart("proxy-1"))
		c.RunCLI(t, "health", "proxy-1", "--wait", "1m")
	}
}

// startSessionBefore returns a session in which subject promotes a follower.
// A vote does so only if the primary is not cleanDecoy.
func (c *cluster) startSessionBefore(subject exchange) *client {
	if subject == risky {
		c.RunCLI(c.t, "drain", cleanDecoy)
		defer c.RunCLI(c.t, "drain", cleanDecoy, "--undo")
	}
	return c.startSession(sender, recipient)
}

// synchronousStandby keeps an owner from giving a paused standby up, so that no commit is confirmed.
var synchronousStandby = config.Sessions{StandbyTimeout: time.Minute, TakeoverTimeout: 2 * time.Minute}

func TestNoEffectPrecedesItsCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{Sessions: synchronousStandby})
	clients := c.startSilentClients(1)
	marked := exchange{"NOOP uncommitted", "250 2.0.0 Ok"}
	testenv.RequireNoError(t, c.Pause("proxy-2"))
	for _, waiting := range clients {
		testenv.RequireNoError(t, waiting.sendCommand(marked))
		testenv.WaitUntil(t, "the command is durable", func() bool { return strings.Contains(c.findSession(waiting).wire, marked.command) })
	}
	cheap, full := clients[0], clients[1]
	testenv.WaitUntil(t, "the emulator's reply is durable", func() bool { return c.findSession(cheap).output == cheap.received+marked.reply+"\r\n" })
	if line, err := cheap.readLine(200 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the client received %q and the error %v before the commit", line, err)
	}
	if output := c.findSession(full).output; output != full.received {
		t.Errorf("the full machine has answered with %q before the commit of its input", output[len(full.received):])
	}
	if sockets := c.runScript(lab.AttackerNamespace, "ss --tcp --info --numeric"); strings.Count(sockets, "unacked:") != len(clients) {
		t.Errorf("expected %d sockets with an unacknowledged command:\n%s", len(clients), sockets)
	}
	testenv.RequireNoError(t, c.Resume("proxy-2"))
	runConcurrently(t, len(clients), func(index int) error { return clients[index].readReply(marked) })
	c.checkHistories(clients...)
}

// The standby gets each commit, and the owner no confirmation.
func TestRepliesAreCommittedBehindUnconfirmedCommits(t *testing.T) {
	t.Parallel()
	c := startWithFailpoints(t, labtest.BuildWithFailpoints(t), lab.Options{Sessions: synchronousStandby})
	clients := c.startSilentClients(1)
	standby, _ := c.deployment.FindNode("proxy-2")
	c.dropPackets("proxy-1", fmt.Sprint("ip saddr ", standby.Address.Addr(), " tcp sport ", standby.Address.Port(), " tcp flags psh"))
	c.failpoints.SetText("after-commit=3", "1ns")
	cheap, commands := clients[0], []exchange{reset, sender, recipient}
	expected := cheap.received
	for _, command := range commands {
		for _, waiting := range clients {
			testenv.RequireNoError(t, waiting.sendCommand(command))
		}
		expected += command.reply + "\r\n"
		testenv.WaitUntil(t, "the emulator's reply is durable", func() bool { return c.findSession(cheap).output == expected })
	}
	c.waitForLogLine("proxy-1", "reached the failpoint after-commit")
	if line, err := cheap.readLine(200 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the client received %q and the error %v before a confirmation", line, err)
	}
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	runConcurrently(t, len(clients), func(index int) (err error) {
		for _, command := range commands {
			err = errors.Join(err, clients[index].readReply(command))
		}
		return errors.Join(err, clients[index].runExchanges(recipient))
	})
	c.checkHistories(clients...)
}

// The paused standby keeps the command withheld until the session has ended.
func TestWithheldInputReachesItsDecoyAfterAReset(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	full, last := c.startSilentClients(1)[1], exchange{command: "NOOP last"}
	testenv.RequireNoError(t, errors.Join(c.Pause("proxy-2"), full.sendCommand(last)))
	testenv.WaitUntil(t, "the command is durable", func() bool { return strings.Contains(c.findSession(full).wire, last.command) })
	testenv.RequireNoError(t, errors.Join(full.Conn.(*net.TCPConn).SetLinger(0), full.Close()))
	testenv.WaitUntil(t, "the full machine has run the command", func() (hasRun bool) {
		paths, err := filepath.Glob(filepath.Join(c.Directory, journalDirectoryName, journal.FilePattern))
		for _, path := range paths {
			err = errors.Join(err, journal.ReadFile(path, func(entry journal.Entry) {
				hasRun = hasRun || entry.Exchange != nil && entry.Exchange.Command == last.command
			}))
		}
		testenv.RequireNoError(t, err)
		return hasRun
	})
}

// The owner dies after its commit, so the attacker has lost a reply that it will not ask for again.
func TestSuccessorRetransmitsTheOutputOfItsCheckpoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startSilentClients(1)
	// The replies exceed a socket's first flight.
	const commandCount = 950
	heal := c.dropPackets(lab.AttackerNamespace, "tcp flags psh")
	for _, waiting := range clients {
		_, err := fmt.Fprint(waiting, strings.Repeat(recipient.command+"\r\n", commandCount))
		testenv.RequireNoError(t, err)
		testenv.WaitUntil(t, "replies are durable", func() bool { return len(c.findSession(waiting).output) > len(waiting.received) })
	}
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	heal()
	runConcurrently(t, len(clients), func(index int) (err error) {
		for count := 0; count < commandCount && err == nil; count++ {
			err = clients[index].readReply(recipient)
		}
		return errors.Join(err, clients[index].runExchanges(reset, sender, recipient))
	})
	if sockets := c.runScript("proxy-2", "ss --tcp --info --numeric src 100.64.0.0/16"); strings.Count(sockets, " mss:1448 ") != len(clients) {
		t.Errorf("expected %d restored sockets with the segment size of an MTU of 1500:\n%s", len(clients), sockets)
	}
	c.checkHistories(clients...)
}

func TestSessionsMoveBetweenBuildsWithOtherStructs(t *testing.T) {
	t.Parallel()
	other := labtest.Build(t,
		labtest.Replacement{File: "internal/base/release/release.go", Old: "var version string", New: `var version = "next"`},
		labtest.Replacement{File: "internal/session/machine.go", Old: "type Machine struct {", New: "type Machine struct {\naddedNames []string\naddedCount int8"},
		labtest.Replacement{File: "internal/protocol/smtp/accept.go", Old: "type attackerConn struct {", New: "type attackerConn struct {\naddedFlag bool"},
		labtest.Replacement{File: "internal/node/proxy/checkpoint.go", Old: "type checkpoint struct {", New: "type checkpoint struct {\naddedSizes map[string]int"})
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startOnFirstProxy(2)
	testenv.RequireNoError(t, errors.Join(os.Rename(other, c.Binary), c.Restart("proxy-2")))
	c.RunCLI(t, "health", "proxy-2", "--wait", "1m")
	if metrics := string(c.RunCLI(t, "metrics", "proxy-2")); !strings.Contains(metrics, `build_info{version="next"}`) {
		t.Fatal("proxy-2 does not run the other build")
	}
	stopLoad := keepBusy(t, clients, 0)
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	c.RunCLI(t, "drain", "proxy-1", "--undo")
	if count := stopLoad(); count > 0 {
		t.Fatalf("%d sessions were disconnected", count)
	}
	testenv.WaitUntil(t, "all sessions have a checkpoint", func() bool { return c.readProxyGauge("proxy-2", "sessions_checkpointed") == len(clients) })
	testenv.RequireNoError(t, c.Kill("proxy-2"))
	runConcurrently(t, len(clients), func(index int) error { return clients[index].runExchanges(recipient, trigger, recipient) })
	c.checkHistories(clients...)
}
