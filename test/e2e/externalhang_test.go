package e2e

import (
	"bufio"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestSessionLeavesAHungCheapExternalServer(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "redis-server")
	attachment := loadAttachment(t, "redis.yaml")
	second := attachment.Hosts[0]
	second.Name += "-2"
	attachment.Hosts = append(attachment.Hosts, second)
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"redis": 1}, Attachment: attachment, Rules: []byte("{version: 1}")})
	g := c.takeTarget(t, "redis")
	client := g.Command(lab.AttackerNamespace, "redis-cli", "-h", g.Address.String(), "-p", fmt.Sprint(g.Port))
	stdin, err := client.StdinPipe()
	testenv.RequireNoError(t, err)
	stdout, err := client.StdoutPipe()
	testenv.RequireNoError(t, err)
	g.startCommand(client)
	defer time.AfterFunc(time.Minute, func() { _ = client.Process.Kill() }).Stop()
	replies := bufio.NewReader(stdout)
	run := func(command string) string {
		fmt.Fprintln(stdin, command)
		reply, _ := replies.ReadString('\n') // It is empty after the timeout.
		return strings.TrimSpace(reply)
	}
	expectEqual(t, run("PING first"), "first")

	decoyName := g.expectSession("cheap", "none").Decoy
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	host := status.Nodes[slices.IndexFunc(status.Nodes, func(node lab.Node) bool { return slices.Contains(node.Decoys, decoyName) })]
	testenv.RequireNoError(t, c.InjectFault("pause", host.Name))
	expectEqual(t, run("PING second"), "second")
	testenv.RequireNoError(t, c.InjectFault("resume", host.Name))
	expectEqual(t, run("RPUSH items a"), "1")
}

// signalDescendants ignores the processes that end meanwhile.
func signalDescendants(pid int, signal syscall.Signal) {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	for field := range strings.FieldsSeq(string(children)) {
		if child, err := strconv.Atoi(field); err == nil && syscall.Kill(child, signal) == nil {
			signalDescendants(child, signal)
		}
	}
}

func TestSessionLeavesAHungFullExternalHost(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "/usr/sbin/sshd")
	attachment := loadAttachment(t, "full-ssh.yaml")
	second := attachment.Hosts[0]
	second.Name = "vm-2"
	attachment.Hosts = append(attachment.Hosts, second)
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}, Attachment: attachment})
	g := c.takeTarget(t, "ssh")
	run := g.openExecSession()
	expectEqual(t, run("factor 91"), "91: 7 13")
	run("echo first >> /tmp/lines")

	decoyName := g.expectSession("full", "committed").Decoy
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	host := status.Nodes[slices.IndexFunc(status.Nodes, func(node lab.Node) bool { return slices.Contains(node.Decoys, decoyName) })]
	signalDescendants(host.PID, syscall.SIGSTOP)
	expectEqual(t, run("echo second >> /tmp/lines; wc -l < /tmp/lines"), "2")
	testenv.WaitUntil(t, "the log names the other host", func() bool { return g.expectSession("full", "committed").Decoy != decoyName })
	signalDescendants(host.PID, syscall.SIGCONT)
	expectEqual(t, run("cat /tmp/lines"), "first\nsecond")
}
