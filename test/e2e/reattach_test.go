package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// countingClient is a stock client whose session has a counter and a random
// value, which no replay reproduces.
type countingClient struct {
	*target
	stdin  io.Writer
	stdout *bufio.Reader
	// increment prints one line: the new count, a space and the random value.
	increment, randomValue string
}

func (g *target) startCountingClient(command *exec.Cmd, setup, increment string) *countingClient {
	c := g.startPipedClient(command)
	c.increment = increment
	c.sendLine(setup)
	c.sendLine(increment)
	c.expectCount("the handoff", 1)
	g.expectSession("full", "committed")
	return c
}

func (c *countingClient) sendLine(line string) {
	_, err := io.WriteString(c.stdin, line+"\n")
	testenv.RequireNoError(c.t, err)
}

func (c *countingClient) expectCount(cause string, expected int) {
	line, err := c.stdout.ReadString('\n')
	count, value, _ := strings.Cut(strings.TrimSpace(line), " ")
	if expected == 1 {
		c.randomValue = value
	}
	if err != nil || count != strconv.Itoa(expected) || value != c.randomValue {
		c.t.Fatalf("%s printed %q (error: %v) after %s, expected %d and %q", c.Protocol, line, err, cause, expected, c.randomValue)
	}
}

func (c *cluster) startCountingClients(t *testing.T) []*countingClient {
	ssh, postgres, mysql := c.takeTarget(t, "ssh"), c.takeTarget(t, "postgres"), c.takeTarget(t, "mysql")
	psql := c.Command(lab.AttackerNamespace, testenv.RequireProgram(t, "psql"), "-XAtq",
		fmt.Sprintf("postgres://%s:%s@%s/%s", postgres.User, postgres.Password, postgres.Address, postgres.Database))
	mariadb := c.Command(lab.AttackerNamespace, testenv.RequireProgram(t, "mariadb"), "--no-defaults", "-BNn", "--skip-reconnect",
		"-h"+mysql.Address.String(), "-u"+mysql.User, "-p"+mysql.Password, mysql.Database)
	return []*countingClient{
		ssh.startCountingClient(ssh.newSSHCommand("ssh", "-T", "target", "factor 91 > /dev/null; date +%N > /tmp/d; bash"),
			"sleep 600 &", "kill -0 $! && echo >> /tmp/n; echo $(wc -l < /tmp/n) $(cat /tmp/d)"),
		postgres.startCountingClient(psql, "CREATE TABLE c AS SELECT 0 n, random() r;", "UPDATE c SET n = n + 1 RETURNING n || ' ' || r;"),
		mysql.startCountingClient(mariadb, "CREATE TABLE c AS SELECT 0 n, rand() r;", "UPDATE c SET n = n + 1; SELECT concat(n, ' ', r) FROM c;"),
	}
}

// Each outage is longer than the timeouts of the connections that it affects.
// One full machine is on the proxy's machine and the other is not.
func TestSlotsSurviveOutagesAndRunEachInputOnce(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	socketTool := testenv.RequireProgram(t, "ss")
	c := startCluster(t, lab.Options{ProxyCount: 1, CheapCounts: map[string]int{"ssh": 3, "postgres": 3, "mysql": 3}, FullSessionLimit: 3})
	clients := append(c.startCountingClients(t), c.startCountingClients(t)...)
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	resetConnections := func(name string) error {
		output, err := c.Command(name, socketTool, "--kill", "--tcp", "--no-header", "state", "established").Output()
		if err == nil && len(output) == 0 {
			err = fmt.Errorf("no connection of %s was reset", name)
		}
		return err
	}
	for index, outage := range []struct {
		name, nodePrefix string
		begin, end       func(node string) error
		duration         time.Duration
	}{
		{"a paused proxy", "proxy", c.Pause, c.Resume, 7 * time.Second},
		{"paused agents", "agent", c.Pause, c.Resume, 6 * time.Second},
		{"partitioned agents", "agent", c.Partition, c.Heal, 3 * time.Second},
		{"paused hosts", "full-host", c.Pause, c.Resume, 3 * time.Second},
		{"reset connections", "agent", resetConnections, resetConnections, time.Second},
	} {
		applyToNodes := func(action func(string) error) {
			for _, node := range status.Nodes {
				if strings.HasPrefix(node.Name, outage.nodePrefix) {
					testenv.RequireNoError(t, action(node.Name))
				}
			}
			for _, client := range clients {
				client.sendLine(client.increment)
			}
		}
		applyToNodes(outage.begin)
		time.Sleep(outage.duration)
		applyToNodes(outage.end)
		for _, client := range clients {
			client.expectCount(outage.name, 2*index+2)
			client.expectCount(outage.name, 2*index+3)
		}
	}
}

// findGuest returns the PID of process 1 of the slot that runs the given command line.
func findGuest(t *testing.T, commandLine ...string) int {
	processes, err := procfs.AllProcs()
	testenv.RequireNoError(t, err)
	index := slices.IndexFunc(processes, func(process procfs.Proc) bool {
		arguments, _ := process.CmdLine() // it may have exited
		return slices.Equal(arguments, commandLine)
	})
	if index < 0 {
		t.Fatalf("no process has the command line %q", commandLine)
	}
	for process := processes[index]; ; {
		status, statusError := process.NewStatus()
		statistics, err := process.Stat()
		testenv.RequireNoError(t, errors.Join(statusError, err))
		if len(status.NSpids) < 2 {
			t.Fatalf("process %d is in no slot", process.PID)
		}
		if status.NSpids[len(status.NSpids)-1] == 1 {
			return process.PID
		}
		process, err = procfs.NewProc(statistics.PPID)
		testenv.RequireNoError(t, err)
	}
}

func TestHungSlotEndsItsSessionAndASlowCommandDoesNot(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}})
	hung, slow := c.takeTarget(t, "ssh"), c.takeTarget(t, "ssh")
	master, duration := hung.openMaster(), fmt.Sprint("600.", rand.Uint64())
	hung.shareMaster(master)("factor 91; sleep " + duration + " > /dev/null 2>&1 & until grep -q ^sleep /proc/$!/cmdline; do :; done")
	guest := findGuest(t, "sleep", duration)
	testenv.RequireNoError(t, unix.Kill(guest, unix.SIGSTOP))
	stalled := hung.newSSHCommand("ssh", master, "target", "id")
	hung.startCommand(stalled)

	// The sleep outlasts the detection of a hang.
	expectEqual(t, slow.openExecSession()("factor 91; sleep 16; echo done"), "91: 7 13\ndone")
	testenv.WaitUntil(t, "the hung slot is destroyed", func() bool { return unix.Kill(guest, 0) != nil })
	if err := stalled.Wait(); stalled.ProcessState.ExitCode() != 255 {
		t.Errorf("ssh on the hung slot ended with %v, expected a lost connection", err)
	}
}
