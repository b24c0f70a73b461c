package visits

import (
	"bufio"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/protocol"
)

func TestThirdPartyDecoyWithAVisitsWritesIsNotRemoved(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "redis-server")
	attachment, err := lab.LoadAttachment("../../examples/attach/redis.yaml")
	testenv.RequireNoError(t, err)
	attachment.Hosts = slices.DeleteFunc(attachment.Hosts, func(host lab.AttachedHost) bool { return host.Tier == protocol.Full })
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"redis": 1, "ssh": 1}, Attachment: attachment, Rules: []byte("version: 1")})
	c.RunCLI(t, "health", "--wait", "1m") // No bundled full machine can serve the protocol, and no restart would change that.
	v := c.newVisitor(t, "redis")
	expectEqual(t, v.runRedis("SET key 1"), "+OK")
	v.waitForCloses()

	var agentName string
	output, _ := c.tryChange(t, func(f deploymentFiles) {
		for _, agent := range f.Agents {
			if index := slices.IndexFunc(agent.Hosts, func(host config.DecoyHost) bool { return host.Name == "redis-cheap" }); index >= 0 {
				agentName, agent.Hosts[index].Decoys[0].Name = agent.Name, "renamed"
			}
		}
	})
	expectContains(t, output, "has the only copy of the writes of at least 1 visits")
	drain := exec.CommandContext(t.Context(), c.Binary, "drain", agentName, "--wait", "--dir", c.Directory)
	reports, err := drain.StdoutPipe()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, drain.Start())
	t.Cleanup(func() { _ = drain.Wait() }) // The test's end kills it.
	lines := bufio.NewScanner(reports)
	for !strings.HasPrefix(lines.Text(), "Visits have their writes on") {
		if !lines.Scan() {
			t.Fatal("drain --wait has returned while a visit has its writes on the agent's decoy")
		}
	}
	expectEqual(t, v.runRedis("EXISTS key"), ":1")
}
