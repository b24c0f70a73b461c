package visits

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

// The grace period exceeds the clients' timeout, so a session that waited for it would fail.
func TestSessionsLeaveAnUnresponsiveHostOnlyIfAReplayRestoresThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{
		AgentCount: 3, FullCount: 2, CheapCounts: map[string]int{"ssh": 3},
		Sessions: config.Sessions{LeaseGracePeriod: 2 * clientTimeout, FailoverTimeout: 300 * time.Millisecond},
	})
	machine := c.findFullMachine(t, "full-host-1")
	v := c.newVisitor(t, "ssh")
	for index, fault := range []struct {
		node        string
		begin, stop func(string) error
	}{{machine.host, c.Pause, c.Resume}, {machine.agent, c.Pause, c.Resume}, {machine.host, c.Partition, c.Heal}} {
		replayed, waiting := v.withSource(1+2*index), v.withSource(2+2*index)
		c.RunCLI(t, "drain", "full-2")
		replayedClient, waitingClient := replayed.openClient(), waiting.openClient()
		for _, opened := range []*client{replayedClient, waitingClient} {
			opened.expectLine(trigger, triggerReply)
			opened.expectLine("echo first >> /tmp/f; wc -l < /tmp/f", "1")
		}
		jobID := waitingClient.runLine("sleep 1000 > /dev/null & echo $!")
		c.RunCLI(t, "drain", "full-2", "--undo")

		testenv.RequireNoError(t, fault.begin(fault.node))
		reply := make(chan string, 1)
		go func() { reply <- waitingClient.runLine("echo second >> /tmp/f; echo $(jobs -p) $(wc -l < /tmp/f)") }()
		replayedClient.expectLine("echo second >> /tmp/f; wc -l < /tmp/f", "2")
		replayedClient.expectLine("echo third >> /tmp/f; wc -l < /tmp/f", "3")
		testenv.RequireNoError(t, fault.stop(fault.node))
		expectEqual(t, <-reply, jobID+" 2")
		replayedClient.logOut()
		replayed.expectOnce("echo $(cat /tmp/f)", "first second third")
	}
}
