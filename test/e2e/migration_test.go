package e2e

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

const migrationRules = `{version: 1, hold_timeout_ms: 60000, escalate: {smtp: [trigger], modbus: ['^10'], s7comm: ['^05.*7e57$']},
  risky: {ssh: ['wc -l']}, giveaway: [cowrie]}`

// movingClient is a countingClient that starts on the cheap tier.
type movingClient struct {
	*countingClient
	trigger string
	count   int
}

func (g *target) startPipedClient(command *exec.Cmd) *countingClient {
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	testenv.RequireNoError(g.t, errors.Join(stdinErr, stdoutErr))
	command.Stderr = command.Stdout
	g.startCommand(command)
	return &countingClient{target: g, stdin: stdin, stdout: bufio.NewReader(stdout)}
}

func (c *cluster) startMovingClients(t *testing.T, sshCase protocolCase) (clients []*movingClient) {
	for _, name := range []string{"ssh", "postgres", "mysql", "smtp", "modbus", "s7comm"} {
		description := protocolCases[name]
		if name == "ssh" {
			description = sshCase
		}
		clients = append(clients, c.takeTarget(t, name).startMovingClient(description))
	}
	return clients
}

// incrementAround sends one increment before action and one after it.
func incrementAround(clients []*movingClient, cause string, action func()) {
	for _, step := range []func(){action, func() {}} {
		for _, client := range clients {
			client.sendLine(client.increment)
		}
		step()
	}
	for _, client := range clients {
		for range 2 {
			client.count++
			client.expectCount(cause, client.count)
		}
	}
}

func escalateClients(clients []*movingClient) {
	for _, client := range clients {
		client.sendLine(client.trigger)
	}
}

// startMovingCluster returns one client of each protocol on each tier, all on proxy-1.
func startMovingCluster(t *testing.T, options lab.Options) (*cluster, []*movingClient) {
	testenv.RequireRoot(t)
	_, err := os.Stat("testdata/node_modules/nodes7")
	testenv.Require(t, err == nil, "the test needs nodeS7")
	options.Rules, options.ReturnTTL = []byte(migrationRules), time.Hour
	options.CheapCounts = map[string]int{"ssh": 9, "postgres": 3, "mysql": 3, "smtp": 3, "modbus": 3, "s7comm": 3}
	c := startCluster(t, options)
	t.Cleanup(func() {
		if t.Failed() {
			listing, _ := exec.Command(c.Binary, "sessions", "list", "--json", "--dir", c.Directory).CombinedOutput()
			t.Logf("the sessions are:\n%s", listing)
			for _, ended := range regexp.MustCompile(`"id":"(\w+)".*"end_time"`).FindAllSubmatch(listing, -1) {
				transcript, _ := exec.Command(c.Binary, "sessions", "show", string(ended[1]), "--dir", c.Directory).CombinedOutput()
				events := regexp.MustCompile(`(?m)^\S+ \* .*\n`).FindAll(transcript, -1)
				t.Logf("session %s has ended after these events:\n%s", ended[1], bytes.Join(events[max(len(events)-8, 0):], nil))
			}
		}
	})
	setDrains := func(flags ...string) {
		for index := 2; index <= options.ProxyCount; index++ {
			c.RunCLI(t, append([]string{"drain", fmt.Sprint("proxy-", index)}, flags...)...)
		}
	}
	setDrains("--wait")
	withJob := protocolCases["ssh"] // The PID of a job must stay valid too. Its start escalates.
	withJob.setup, withJob.increment = "d=$(mktemp -d); sleep 600 &", "kill -0 $! && echo >> $d/n; echo $(cat $d/n | wc -l) $d $!"
	escalated := c.startMovingClients(t, withJob)
	cheap := c.startMovingClients(t, protocolCases["ssh"])
	clients := slices.Concat(cheap, escalated)
	incrementAround(clients, "a handoff", func() { escalateClients(escalated) })
	cheap[0].expectSession("cheap", "none") // That of SSH.
	setDrains("--undo")
	return c, clients
}

func (c *cluster) readGauge(t *testing.T, nodeName, metricName string) int {
	value, err := monitor.SumGauge(c.RunCLI(t, "metrics", nodeName), metricName)
	testenv.RequireNoError(t, err)
	return int(value)
}

// expectWholeSessions requires that no client has reconnected, and that each log has no gap.
func (c *cluster) expectWholeSessions(t *testing.T, sessionCount, minFullCount int) {
	var listing string
	testenv.WaitUntil(t, "all handoffs are listed", func() bool {
		listing = string(c.RunCLI(t, "sessions", "list", "--json"))
		return strings.Count(listing, "\n") == sessionCount && strings.Count(listing, `"tier":"full"`) >= minFullCount
	})
	for line := range strings.Lines(listing) {
		var session loggedSession
		testenv.RequireNoError(t, json.Unmarshal([]byte(line), &session))
		if shown := string(c.RunCLI(t, "sessions", "show", session.ID)); strings.Contains(shown, "gap: ") || !strings.Contains(shown, "proxy-2") {
			t.Errorf("session %s has a gap, or does not name its second proxy:\n%.3000s", session.ID, shown)
		}
	}
}

func prependField(file, typeName string) labtest.Replacement {
	header := "type " + typeName + " struct {"
	return labtest.Replacement{File: "internal/" + file, Old: header, New: header + "\nadded struct{ count int16; names []string }"}
}

// otherStructs changes the state of a session in each of its layers.
var otherStructs = []labtest.Replacement{
	prependField("dataplane/gate/state.go", "State"), prependField("protocol/ssh/conn.go", "serverConn"), prependField("session/machine.go", "Machine"),
	prependField("node/proxy/checkpoint.go", "checkpoint"), prependField("node/proxy/checkpoint.go", "conversation"), prependField("node/proxy/legstate.go", "legPosition"),
}

func TestDrainMovesEverySession(t *testing.T) {
	t.Parallel()
	for _, mode := range []config.GateMode{config.GateEBPF, config.GateNFQueue} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			var builds []string
			if mode == config.GateEBPF { // The second drain is an upgrade, and the third a downgrade.
				builds = []string{labtest.Build(t, otherStructs...), labtest.Build(t)}
			}
			c, clients := startMovingCluster(t, lab.Options{SwitchCount: 2, ProxyCount: 2, Sessions: config.Sessions{AckGate: mode}})
			finishTransfers := c.startTransfers(t)
			for round, name := range []string{"proxy-1", "proxy-2", "proxy-1"} {
				incrementAround(clients, "a drain of "+name, func() {
					if round == 2 {
						escalateClients(clients[:len(clients)/2])
					}
					c.RunCLI(t, "drain", name, "--wait")
					testenv.WaitUntil(t, name+" has no session", func() bool { return c.readGauge(t, name, "sessions_active") == 0 })
					if round < len(builds) {
						testenv.RequireNoError(t, os.Rename(builds[round], c.Binary))
					}
					testenv.RequireNoError(t, c.Restart(name))
				})
				c.RunCLI(t, "health", name, "--wait", "1m")
				c.RunCLI(t, "drain", name, "--undo")
			}
			c.expectWholeSessions(t, len(clients)+4, len(clients)+2)
			finishTransfers()
		})
	}
}

// startTransfers starts two cheap sessions that are never idle, and two escalated
// ones that are blocked on full buffers. The result completes and checks them.
func (c *cluster) startTransfers(t *testing.T) (finish func()) {
	const size = 24 << 20
	data, path := make([]byte, size), filepath.Join(t.TempDir(), "data")
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
	testenv.RequireNoError(t, os.WriteFile(path, data, 0o600))
	digest := fmt.Sprintf("%x", sha256.Sum256(data))
	startSSH := func(program string, arguments ...string) *countingClient {
		g := c.takeTarget(t, "ssh")
		return g.startPipedClient(g.newSSHCommand(program, arguments...))
	}
	readRest := func(client *countingClient) string {
		output, err := io.ReadAll(client.stdout)
		testenv.RequireNoError(t, err)
		return string(output)
	}
	download := startSSH("ssh", "target", "factor 91; seq 2000000")
	upload := startSSH("ssh", "target", fmt.Sprint("factor 91; until [ -e /tmp/go ]; do sleep 0.2; done; head -c ", size, " | sha256sum"))
	for _, client := range []*countingClient{download, upload} {
		line, _ := client.stdout.ReadString('\n')
		expectEqual(t, line, "91: 7 13\n")
	}
	go func() { _, _ = upload.stdin.Write(data) }() // The digest shows a failure.
	sftp := startSSH("sftp", "-l", "32000", "target")
	sftp.sendLine("put " + path + " /tmp/data")
	modbus := c.takeTarget(t, "modbus")
	pollCommand := c.Command(lab.AttackerNamespace, testenv.RequireProgram(t, "mbpoll"), "-l", "20", "-o", "10", modbus.Address.String())
	poller := modbus.startPipedClient(pollCommand)
	modbus.expectSession("cheap", "none")
	sftp.expectSession("cheap", "none")
	return func() {
		var expected bytes.Buffer
		for number := range 2000000 {
			fmt.Fprintln(&expected, number+1)
		}
		if received := readRest(download); received != expected.String() {
			t.Errorf("the download has %d bytes and ends with %q, expected %d", len(received), received[max(len(received)-200, 0):], expected.Len())
		}
		upload.run(upload.newSSHCommand("ssh", "target", "touch /tmp/go"), nil)
		expectContains(t, readRest(upload), digest)
		sftp.sendLine("bye")
		t.Log(readRest(sftp))
		expectContains(t, sftp.run(sftp.newSSHCommand("ssh", "target", "sha256sum /tmp/data"), nil), digest)
		testenv.RequireNoError(t, pollCommand.Process.Signal(os.Interrupt))
		expectContains(t, readRest(poller), " 0 errors")
	}
}

func TestIdleSessionsSurviveTheLossOfThreeProxiesInARow(t *testing.T) {
	t.Parallel()
	c, clients := startMovingCluster(t, lab.Options{SwitchCount: 2, ProxyCount: 3, AgentCount: 3, FullCount: 2, Steering: config.Steering{EvictionTimeout: 3 * time.Second}})
	// The machine of proxy-3 has a copy of the log and cheap decoys, and no full machine.
	machine := []string{"proxy-3", "capture-3", "agent-3"}
	for _, fault := range []struct {
		nodes      []string
		begin, end lab.Action
	}{{[]string{"proxy-1"}, "kill", "restart"}, {[]string{"proxy-2"}, "pause", "resume"}, {machine, "partition", "heal"}} {
		name := fault.nodes[0]
		applyAction := func(action lab.Action) {
			for _, node := range fault.nodes {
				testenv.RequireNoError(t, c.InjectFault(action, node))
			}
		}
		testenv.WaitUntil(t, "all sessions have a checkpoint", func() bool { return c.readGauge(t, name, "sessions_checkpointed") == len(clients) })
		applyAction(fault.begin)
		start := time.Now()
		incrementAround(clients, fmt.Sprint(fault.begin, " ", name), func() {})
		t.Logf("%s: all clients had two replies after %s", fault.begin, time.Since(start).Round(time.Millisecond))
		incrementAround(clients, fmt.Sprint(fault.end, " ", name), func() {
			applyAction(fault.end)
			c.RunCLI(t, "health", "--wait", "1m")
			testenv.WaitUntil(t, name+" has no session", func() bool { return c.readGauge(t, name, "sessions_active") == 0 })
		})
	}
	incrementAround(clients, "the last handoff", func() { escalateClients(clients[:len(clients)/2]) })
	c.expectWholeSessions(t, len(clients), len(clients))
}

// countWithoutPause makes each client send increments back to back. The result stops that.
func countWithoutPause(t *testing.T, clients []*movingClient) (stop func() (longest time.Duration)) {
	var load errgroup.Group
	var isStopped atomic.Bool
	delays := make([]time.Duration, len(clients))
	for index, client := range clients {
		load.Go(func() error {
			for isLast := false; !isLast; time.Sleep(2 * time.Millisecond) {
				isLast = isStopped.Load()
				start := time.Now()
				_, writeErr := io.WriteString(client.stdin, client.increment+"\n")
				line, err := client.stdout.ReadString('\n')
				client.count++
				if expected := fmt.Sprint(client.count, " ", client.randomValue); strings.TrimSpace(line) != strings.TrimSpace(expected) {
					return fmt.Errorf("%s client %d printed %q, expected %q: %w", client.Protocol, index, line, expected, errors.Join(writeErr, err))
				}
				delays[index] = max(delays[index], time.Since(start))
			}
			return nil
		})
	}
	return func() time.Duration {
		isStopped.Store(true)
		testenv.RequireNoError(t, load.Wait())
		return slices.Max(delays)
	}
}

// startTyping starts a terminal on each tier, which types commands key by key and checks each echo. The result stops that.
func (c *cluster) startTyping(t *testing.T) (stop func()) {
	const command = "echo >> /tmp/typed; cat /tmp/typed | wc -l"
	var load errgroup.Group
	var isStopped atomic.Bool
	for _, setup := range []string{"", "factor 91; "} {
		g := c.takeTarget(t, "ssh")
		terminal := g.startPipedClient(g.newSSHCommand("ssh", "-tt", "target"))
		_, err := readThrough(terminal.stdout, "# ")
		terminal.sendLine(setup + "echo ready")
		_, promptErr := readThrough(terminal.stdout, "# ")
		testenv.RequireNoError(t, errors.Join(err, promptErr))
		load.Go(func() error {
			for count := 1; !isStopped.Load(); count++ {
				for _, key := range []byte(command) {
					time.Sleep(10 * time.Millisecond)
					_, writeErr := terminal.stdin.Write([]byte{key})
					if echo, err := terminal.stdout.ReadByte(); echo != key {
						return fmt.Errorf("the key %q of command %d has the echo %q: %w", key, count, echo, errors.Join(writeErr, err))
					}
				}
				_, writeErr := io.WriteString(terminal.stdin, "\r")
				if reply, err := readThrough(terminal.stdout, "# "); !regexp.MustCompile(fmt.Sprint(`[\r\n]`, count, `\r\n`)).MatchString(reply) {
					return fmt.Errorf("command %d has the reply %q: %w", count, reply, errors.Join(writeErr, err))
				}
			}
			return nil
		})
	}
	return func() {
		isStopped.Store(true)
		testenv.RequireNoError(t, load.Wait())
	}
}

// The SSH clients rekey after 256 bytes, and each of their commands is a vote.
func TestBusySessionsSurviveTheirProxy(t *testing.T) {
	t.Parallel()
	for _, mode := range []config.GateMode{config.GateEBPF, config.GateNFQueue} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			c, clients := startMovingCluster(t, lab.Options{ProxyCount: 2, Sessions: config.Sessions{AckGate: mode}})
			c.RunCLI(t, "drain", "proxy-2", "--wait")
			finishTransfers, stopTyping := c.startTransfers(t), c.startTyping(t)
			c.RunCLI(t, "drain", "proxy-2", "--undo")
			for round, fault := range [][2]lab.Action{{"kill", "restart"}, {"pause", "resume"}, {"partition", "heal"}} {
				name, successor := fmt.Sprint("proxy-", 1+round%2), fmt.Sprint("proxy-", 2-round%2)
				testenv.WaitUntil(t, "all sessions have a checkpoint", func() bool {
					return c.readGauge(t, name, "sessions_checkpointed") >= c.readGauge(t, name, "sessions_active")
				})
				stopLoad := countWithoutPause(t, clients)
				testenv.RequireNoError(t, c.InjectFault(fault[0], name))
				testenv.WaitUntil(t, successor+" has adopted the sessions", func() bool {
					return c.readGauge(t, successor, "sessions_active") >= len(clients)
				})
				t.Logf("%s: the longest exchange took %s", fault[0], stopLoad().Round(time.Millisecond))
				incrementAround(clients, fmt.Sprint(fault[1], " ", name), func() {
					testenv.RequireNoError(t, c.InjectFault(fault[1], name))
					c.RunCLI(t, "health", "--wait", "1m")
					testenv.WaitUntil(t, name+" has no session", func() bool { return c.readGauge(t, name, "sessions_active") == 0 })
				})
			}
			incrementAround(clients, "the last handoff", func() { escalateClients(clients[:len(clients)/2]) })
			stopTyping()
			c.expectWholeSessions(t, len(clients)+6, len(clients)+3)
			finishTransfers()
		})
	}
}
