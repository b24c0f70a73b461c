package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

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
	stdin, err := command.StdinPipe()
	testenv.RequireNoError(g.t, err)
	stdout, err := command.StdoutPipe()
	testenv.RequireNoError(g.t, err)
	command.Stderr = command.Stdout
	g.startCommand(command)
	c := &countingClient{target: g, stdin: stdin, stdout: bufio.NewReader(stdout), increment: increment}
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
	count, value, _ := strings.Cut(line, " ")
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
