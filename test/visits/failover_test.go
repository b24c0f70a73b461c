package visits

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
)

// countCommits returns the sum of commits_total with cause over both proxies.
func (v visitor) countCommits(cause string) int { return v.sumCounters("commits_total", cause) }

// sumCounters returns the sum of the series with labelValue over both proxies.
func (v visitor) sumCounters(metricName, labelValue string) (sum int) {
	pattern := regexp.MustCompile(`(?m)` + metricName + `\{.*="` + labelValue + `".*\} (\d+)$`)
	for _, name := range []string{"proxy-1", "proxy-2"} {
		if match := pattern.FindSubmatch(v.RunCLI(v.t, "metrics", name)); match != nil {
			count, _ := strconv.Atoi(string(match[1])) // The pattern has only digits.
			sum += count
		}
	}
	return sum
}

func (v visitor) runNFT(namespaceName, script string) {
	v.t.Helper()
	if output, err := v.Command(namespaceName, "nft", script).CombinedOutput(); err != nil {
		v.t.Fatalf("nft %q in %s: %v: %s", script, namespaceName, err, output)
	}
}

func TestFailoverWithoutAMajorityMissesNoWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 3, FullCount: 3, CheapCounts: map[string]int{"ssh": 3}, Sessions: config.Sessions{LeaseGracePeriod: 5 * time.Second}})
	v := c.newVisitor(t, "ssh")
	deployment, err := c.LoadDeployment()
	testenv.RequireNoError(t, err)
	cutOff := func(agentName, proxyName string) {
		proxy, _ := deployment.FindNode(proxyName)
		v.runNFT(agentName, fmt.Sprintf("table inet partition { chain filter { type filter hook input priority 0; ip saddr %s drop; }; chain outgoing { type filter hook output priority 0; ip daddr %[1]s drop; }; }", proxy.Address.Addr()))
	}
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	testenv.RequireNoError(t, c.Kill("agent-1")) // The link of proxy-1 to this agent uses no network.
	reader := v.openClient()
	reader.expectLine(trigger, triggerReply)
	c.RunCLI(t, "drain", "proxy-2", "--undo")

	t.Log("the reader's proxy misses a write in the reader's slot")
	majority := []string{"agent-2", "agent-3"}
	for _, name := range majority {
		cutOff(name, "proxy-1")
	}
	replies := make(chan string, 16)
	for range cap(replies) { // The switch sends some of them to each proxy.
		go func() { replies <- v.runOnce("echo content > /tmp/f; echo written") }()
	}
	testenv.WaitUntil(t, "each writer has finished or waits on proxy-1", func() bool {
		finishedCount := len(replies)
		waitingCount, err := monitor.SumGauge(c.RunCLI(t, "metrics", "proxy-1"), "sessions_active")
		return err == nil && finishedCount > 0 && finishedCount+int(waitingCount)-1 == cap(replies)
	})
	expectEqual(t, <-replies, "written")
	v.waitForGauge("proxy-2", "sessions_active", 0)
	cutOff("agent-1", "proxy-2") // Its repair would tell the reader of the write.
	testenv.RequireNoError(t, c.Restart("agent-1"))
	testenv.WaitUntil(t, "the reader has failed over", func() bool { return v.countCommits("failover") > 0 })
	reply := make(chan string, 1)
	go func() { reply <- reader.runLine("cat /tmp/f") }()
	for _, name := range append(majority, "agent-1") {
		v.runNFT(name, "delete table inet partition")
	}
	expectClosed(t, <-reply)
	v.expectOnce("cat /tmp/f", "content")
}
