package e2e

import (
	"bufio"
	"fmt"
	"slices"
	"strings"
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
