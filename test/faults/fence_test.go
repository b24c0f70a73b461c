package faults_test

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/protocol/event"
)

var shortEviction = config.Steering{EvictionTimeout: 5 * time.Second}

// requireRetransmissions sends a command on each client, and returns when each has repeated it
// twice. It fails if a command is acknowledged or reset.
func (c *cluster) requireRetransmissions(clients []*client) {
	for _, sending := range clients {
		testenv.RequireNoError(c.t, sending.sendCommand(recipient))
	}
	testenv.WaitUntil(c.t, "all clients retransmit", func() bool {
		sockets := c.runScript(lab.AttackerNamespace, "ss --tcp --info --numeric")
		if count := len(regexp.MustCompile(`unacked:`).FindAllString(sockets, -1)); count != len(clients) {
			c.t.Fatalf("%d clients await an acknowledgement, expected %d", count, len(clients))
		}
		return len(regexp.MustCompile(`backoff:[2-9]`).FindAllString(sockets, -1)) == len(clients)
	})
}

func TestSuccessorRepliesAfterEarlierRecordsHaveTwoCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startSilentClients(5)
	testenv.RequireNoError(t, errors.Join(c.Pause("capture-1"), c.Kill("proxy-1")))
	requireReplies(t, clients)
	c.deployment.Captures = slices.DeleteFunc(c.deployment.Captures, func(node config.Capture) bool { return node.Name == "capture-1" })
	c.checkHistories(clients...)
}

func TestLostMachineIsTakenOverWhileASwitchIsStopped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2})
	c.routeThroughSwitch(2)
	clients := c.startSilentClients(2)
	c.routeThroughSwitch(1)
	requireReplies(t, clients[1:3]) // Only the stopped switch knows the others.
	c.waitForCheckpoints(len(clients))
	testenv.RequireNoError(t, c.Kill("switch-2"))
	stopped, _ := c.deployment.FindNode("switch-2")
	heal := c.dropPackets("proxy-1", "iifname eth0 ip saddr != "+stopped.Address.Addr().String())
	c.waitForLogLine("proxy-2", takeoverMessage)
	requireReplies(t, clients)

	// The former owner gets these commands through the kernel of the stopped switch, and can reach the log again.
	c.routeThroughSwitch(2)
	c.cutPathFromFirstProxy("switch-1")
	heal()
	testenv.WaitUntil(t, "the former owner has no session", func() bool { return c.readProxyGauge("proxy-1", "sessions_active") == 0 })
	c.requireRetransmissions(clients)
	c.routeThroughSwitch(1)
	runConcurrently(t, len(clients), func(index int) error { return clients[index].readReply(recipient) })
	c.checkHistories(clients...)
	if count := c.countEndedSessions(); count > 0 {
		t.Fatalf("%d sessions are listed as ended", count)
	}
}

// The former owner learns of the takeover before the successor has the leases.
func TestFormerOwnerLeavesThePrimaryToItsSuccessor(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Set("before-lease-takeover")
	c := startWithFailpoints(t, failpoints, lab.Options{Steering: shortEviction})
	clients := c.startSilentClients(1)
	testenv.RequireNoError(t, c.Pause("proxy-1"))
	c.waitForLogLine("proxy-2", "taken_count=2")
	testenv.RequireNoError(t, c.Resume("proxy-1"))
	testenv.WaitUntil(t, "the former owner has no session", func() bool { return c.readProxyGauge("proxy-1", "sessions_active") == 0 })
	failpoints.Clear("before-lease-takeover")
	requireReplies(t, clients)
	c.requireCommits(clients[1], event.CauseHandoff)
}

func TestProxyThatResumesDuringATakeoverForwardsNoInput(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Set("after-restore")
	c := startWithFailpoints(t, failpoints, lab.Options{SwitchCount: 2, Steering: shortEviction})
	c.routeThroughSwitch(1)
	clients := c.startSilentClients(1)
	testenv.RequireNoError(t, c.Pause("proxy-1"))
	c.waitForFirstProxy("silent", 2)
	testenv.RequireNoError(t, errors.Join(clients[0].sendCommand(recipient), clients[1].sendCommand(recipient)))
	c.waitForSuccessorAt("after-restore")
	testenv.RequireNoError(t, c.Resume("proxy-1"))
	time.Sleep(time.Second) // In this time, a faulty proxy would forward the input.
	failpoints.Clear("after-restore")
	c.waitForLogLine("proxy-2", takeoverMessage)
	if c.countLogLines("proxy-2", "taken_count=2 ") == 0 {
		t.Fatal("the takeover has not restored both sessions")
	}
	runConcurrently(t, len(clients), func(index int) error { return clients[index].readReply(recipient) })
	c.requireCommits(clients[1], event.CauseHandoff)
	c.checkHistories(clients...)
}

func TestStoppingFormerOwnerClosesNoMovedSession(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2, Steering: shortEviction})
	c.routeThroughSwitch(1)
	clients := c.startSilentClients(4)
	c.routeThroughSwitch(2)
	testenv.RequireNoError(t, errors.Join(c.Kill("switch-1"), c.Pause("proxy-1")))
	c.waitForLogLine("proxy-2", "taken_count=8")
	owner := c.nodes[slices.IndexFunc(c.nodes, func(node lab.Node) bool { return node.Name == "proxy-1" })]
	testenv.RequireNoError(t, errors.Join(syscall.Kill(owner.PID, syscall.SIGTERM), c.Resume(owner.Name)))
	testenv.WaitUntil(t, "the former owner has closed its sockets", func() bool {
		return c.runScript(owner.Name, "ss --tcp --no-header state established sport = :25") == ""
	})
	requireReplies(t, clients)
}

func TestStoppedSwitchPassesNoResetOfAFormerOwner(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2})
	c.routeThroughSwitch(2)
	clients := c.startSilentClients(2)
	testenv.RequireNoError(t, c.Pause("switch-2"))
	c.routeThroughSwitch(1)
	requireReplies(t, clients)
	c.RunCLI(t, "drain", "proxy-1")
	testenv.WaitUntil(t, "all sessions have moved", func() bool { return c.readProxyGauge("proxy-1", "sessions_active") == 0 })
	c.routeThroughSwitch(2)
	c.requireRetransmissions(clients)
	testenv.RequireNoError(t, c.Resume("switch-2"))
	runConcurrently(t, len(clients), func(index int) error { return clients[index].readReply(recipient) })
	c.checkHistories(clients...)
}

func TestMoveOutlastsTheLossOfOneOfTwoSwitches(t *testing.T) {
	t.Parallel()
	c, clients := startDelayedMove(t)
	testenv.RequireNoError(t, errors.Join(c.Partition("switch-1"), c.Kill("switch-1")))
	c.routeThroughSwitch(2)
	c.requireMove(clients)
}

// startDelayedMove returns when proxy-2 is about to claim a flow of proxy-1 on switch-1.
func startDelayedMove(t *testing.T) (*cluster, []*client) {
	c := startWithFailpoints(t, labtest.BuildWithFailpoints(t), lab.Options{SwitchCount: 2})
	c.failpoints.SetText("before-claim", "1.5s")
	c.routeThroughSwitch(1)
	clients := c.startOnFirstProxy(1)
	c.RunCLI(t, "drain", "proxy-1")
	c.waitForSuccessorAt("before-claim")
	return c, clients
}

func (c *cluster) requireMove(clients []*client) {
	requireReplies(c.t, clients)
	testenv.WaitUntil(c.t, "all sessions have moved", func() bool { return c.readProxyGauge("proxy-1", "sessions_active") == 0 })
	requireReplies(c.t, clients)
	c.checkHistories(clients...)
}

// waitForQuietCheckpoints is waitForCheckpoints directly after an exchange, when the gauge
// may still count the earlier checkpoints. Those of further sessions show a later sweep.
func (c *cluster) waitForQuietCheckpoints(count int) {
	c.waitForCheckpoints(count + len(c.startOnFirstProxy(1)))
}

// The flows still name the former owner, which drops its sockets without a packet.
func TestClientsAreResetIfTheSuccessorDiesBeforeItsClaim(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Set("before-claim")
	c := startWithFailpoints(t, failpoints, lab.Options{})
	clients := c.startSilentClients(1)
	for _, silent := range clients {
		testenv.RequireNoError(t, silent.Conn.(*net.TCPConn).SetKeepAlive(false))
	}
	testenv.RequireNoError(t, c.Pause("proxy-1"))
	c.waitForSuccessorAt("before-claim")
	testenv.RequireNoError(t, errors.Join(c.Kill("proxy-2"), c.Resume("proxy-1")))
	runConcurrently(t, len(clients), func(index int) error {
		const resetTimeout = 40 * time.Second
		deadlineErr := clients[index].SetReadDeadline(time.Now().Add(resetTimeout))
		if _, err := clients[index].reader.ReadByte(); !errors.Is(err, syscall.ECONNRESET) {
			return fmt.Errorf("the client's read returned %w, expected ECONNRESET", errors.Join(deadlineErr, err))
		}
		return nil
	})
	testenv.WaitUntil(t, "the reset sessions have ended", func() bool { return c.countEndedSessions() == len(clients) })
}
