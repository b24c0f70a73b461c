package e2e

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

// pauseSettleTime exceeds the time for which a host's last response replaces the acknowledgement of a claim.
const pauseSettleTime = 300 * time.Millisecond

// refusalCase is an input and the text that must follow it, before, during and
// after an outage of the full machines.
type refusalCase struct {
	name, protocol string
	// newCommand is nil for a plain TCP connection.
	newCommand func(*target) *exec.Cmd
	steps      [3]struct{ input, expected string }

	input  io.Writer
	output *bufio.Reader
}

func listRefusalCases() []*refusalCase {
	type steps = [3]struct{ input, expected string }
	const forkFailure = "bash: fork: Resource temporarily unavailable"
	const s7Setup = "\x03\x00\x00\x16\x11\xe0\x00\x00\x00\x01\x00\xc0\x01\x0a\xc1\x02\x01\x00\xc2\x02\x01\x02" +
		"\x03\x00\x00\x19\x02\xf0\x80\x32\x01\x00\x00\x00\x00\x00\x08\x00\x00\xf0\x00\x00\x01\x00\x01\x01\xe0"
	const s7Stop = "\x03\x00\x00\x21\x02\xf0\x80\x32\x01\x00\x00\x00\x07\x00\x10\x00\x00\x29\x00\x00\x00\x00\x00\x09P_PROGRAM"
	useSSH := func(program string, options ...string) func(*target) *exec.Cmd {
		return func(g *target) *exec.Cmd { return g.newSSHCommand(program, append(options, "target")...) }
	}
	return []*refusalCase{
		{name: "terminal", protocol: "ssh", newCommand: useSSH("ssh", "-tt"), steps: steps{
			{"cd /tmp\r", "/tmp# "}, {"touch 'a!'; factor 91\r", forkFailure},
			{"echo $? $(ls -I 's*') $(factor 6) $(history | tail -2 | head -1)\r", "254 6: 2 3 2 touch 'a!'; factor 91"},
		}},
		{name: "terminal with several lines", protocol: "ssh", newCommand: useSSH("ssh", "-tt"), steps: steps{
			{"cd /tmp\r", "/tmp# "}, {"touch a &&\rfactor 91\r", forkFailure}, {"echo $? $(ls -I 's*') $(factor 6)\r", "254 6: 2 3"},
		}},
		{name: "script", protocol: "ssh", newCommand: useSSH("ssh", "-T"), steps: steps{
			{"cd /tmp; pwd\n", "/tmp"}, {"touch a &&\nfactor 91\n", forkFailure}, {"echo $? $LINENO $(ls -I 's*') $(factor 6)\n", "254 4 6: 2 3"},
		}},
		{name: "exec", protocol: "ssh", newCommand: func(g *target) *exec.Cmd {
			return exec.Command("xargs", append([]string{"-n1", `-d\n`}, g.newSSHCommand("ssh", g.openMaster(), "target").Args...)...)
		}, steps: steps{{"pwd\n", "/root"}, {"touch /tmp/a; factor 91\n", forkFailure}, {"echo : $(ls -I 's*' /tmp) $(factor 6)\n", ": 6: 2 3"}}},
		{name: "sftp", protocol: "ssh", newCommand: useSSH("sftp"), steps: steps{
			{"pwd\n", "/root"}, {"ln -s /etc /tmp/a\n", "Failure"}, {"ln -s /etc /tmp/b\nls -1 /tmp\n", "/tmp\n/tmp/b"},
		}},
		{name: "postgres", protocol: "postgres", newCommand: func(g *target) *exec.Cmd {
			return g.Command(lab.AttackerNamespace, "psql", "-XAt", fmt.Sprintf("postgres://%s:%s@%s/%s", g.User, g.Password, g.Address, g.Database))
		}, steps: steps{
			{"CREATE TEMPORARY TABLE t (id int); BEGIN; INSERT INTO t VALUES (1);\n", "INSERT 0 1"}, {"CREATE TABLE a (); COMMIT;\n", "out of memory\nROLLBACK"},
			{"CREATE TABLE a (); SELECT count(*) FROM t;\n", "CREATE TABLE\n0"},
		}},
		{name: "mysql", protocol: "mysql", newCommand: func(g *target) *exec.Cmd {
			return g.Command(lab.AttackerNamespace, "mariadb", "--no-defaults", "-BNnf", "-h"+g.Address.String(), "-u"+g.User, "-p"+g.Password, g.Database)
		}, steps: steps{{"SELECT 7;\n", "7"}, {"CREATE TABLE a SELECT 'first';\n", "ERROR 1041"}, {"CREATE TABLE a SELECT 6*7 n; SELECT n FROM a;\n", "\n42\n"}}},
		{name: "smtp", protocol: "smtp", steps: steps{
			{"EHLO a\r\nMAIL FROM:<a@example.test>\r\n", "250 2.1.0"}, {"RCPT TO:<\"a b\"@example.test>\r\n", "452 "}, {"DATA\r\nRCPT TO:<\"a b\"@example.test>\r\n", "recipients\r\n250 "},
		}},
		{name: "modbus", protocol: "modbus", steps: steps{
			{"\x00\x01\x00\x00\x00\x06\x01\x03\x00\x00\x00\x01", "\x03\x02\x00\x00"}, {"\x00\x02\x00\x00\x00\x08\x01\x16\x00\x00\xff\xfe\x00\x01", "\x96\x06"},
			{"\x00\x03\x00\x00\x00\x08\x01\x16\x00\x00\xff\xfd\x00\x02\x00\x04\x00\x00\x00\x06\x01\x03\x00\x00\x00\x01", "\x03\x02\x00\x02"},
		}},
		{name: "s7comm", protocol: "s7comm", steps: steps{{s7Setup, "\xf0\x00\x00\x01"}, {s7Stop, "\x83\x02"}, {s7Stop, "\x00\x00\x29"}}},
	}
}

func (r *refusalCase) connect(g *target) {
	deadline := time.Now().Add(2 * time.Minute)
	if r.newCommand == nil {
		conn, err := g.Dial(netip.AddrPortFrom(g.Address, g.Port))
		testenv.RequireNoError(g.t, err)
		g.t.Cleanup(func() { conn.Close() })
		r.input, r.output = conn, bufio.NewReader(conn)
		testenv.RequireNoError(g.t, conn.SetReadDeadline(deadline))
		return
	}
	output, sink, err := os.Pipe()
	testenv.RequireNoError(g.t, err)
	defer sink.Close()
	g.t.Cleanup(func() { output.Close() })
	command := r.newCommand(g)
	command.Stdout, command.Stderr, r.output = sink, sink, bufio.NewReader(output)
	r.input, err = command.StdinPipe()
	testenv.RequireNoError(g.t, err)
	g.startCommand(command)
	testenv.RequireNoError(g.t, output.SetReadDeadline(deadline))
}

func runRefusalStep(t *testing.T, cases []*refusalCase, stepIndex int) {
	for _, r := range cases {
		_, err := io.WriteString(r.input, r.steps[stepIndex].input)
		testenv.RequireNoError(t, err)
	}
	for _, r := range cases {
		step := r.steps[stepIndex]
		for output := ""; !strings.HasSuffix(output, step.expected); {
			piece, err := r.output.ReadString(step.expected[len(step.expected)-1])
			output += piece
			if err != nil {
				t.Fatalf("%s: %q printed %q, expected %q: %v", r.name, step.input, output, step.expected, err)
			}
		}
	}
}

func (c *cluster) listSessionIDs(t *testing.T, filters ...string) (ids []string) {
	for line := range bytes.Lines(c.RunCLI(t, append([]string{"sessions", "list", "--json"}, filters...)...)) {
		var session loggedSession
		testenv.RequireNoError(t, json.Unmarshal(line, &session))
		ids = append(ids, session.ID)
	}
	return ids
}

func TestSessionIsHandedOffAfterARefusal(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 5, "postgres": 1, "mysql": 1, "smtp": 1, "modbus": 1, "s7comm": 1}, Rules: rules.DefaultFile})
	cases := listRefusalCases()
	defer func() {
		if t.Failed() {
			for _, id := range c.listSessionIDs(t) {
				t.Logf("%s", c.RunCLI(t, "sessions", "show", id))
			}
		}
	}()
	for _, r := range cases {
		r.connect(c.takeTarget(t, r.protocol))
	}
	runRefusalStep(t, cases, 0)
	for _, host := range c.listFullHosts(t) {
		testenv.RequireNoError(t, c.Pause(host.Name))
	}
	time.Sleep(pauseSettleTime)
	runRefusalStep(t, cases, 1)
	for _, host := range c.listFullHosts(t) {
		testenv.RequireNoError(t, c.Resume(host.Name))
	}
	// Waiting for the handoffs keeps the last step independent of the hold timeout.
	c.handOffOpenSessions(t)
	runRefusalStep(t, cases, 2)
}

func (c *cluster) handOffOpenSessions(t *testing.T) {
	testenv.WaitUntil(t, "all sessions are handed off", func() bool {
		remaining := c.listSessionIDs(t, "--tier=cheap", "--state=open")
		for _, id := range remaining {
			_ = exec.Command(c.Binary, "sessions", "escalate", id, "--dir", c.Directory).Run() // It may have moved meanwhile.
		}
		return len(remaining) == 0
	})
}
