package e2e

import (
	"fmt"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestSilentModbusConnectionSurvivesADrainAndATakeover(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{ProxyCount: 2, ReturnTTL: time.Hour, CheapCounts: map[string]int{"modbus": 3}})
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	g := c.takeTarget(t, "modbus")
	startClient := func() *countingClient {
		return g.startPipedClient(c.Command(lab.AttackerNamespace, "python3", "testdata/counter.py", "modbus", g.Address.String()))
	}
	waitForCheckpoint := func(proxyName string) {
		testenv.WaitUntil(t, proxyName+" has a checkpoint", func() bool { return c.readGauge(t, proxyName, "sessions_checkpointed") == 1 })
	}
	silent := startClient()
	waitForCheckpoint("proxy-1")
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	c.RunCLI(t, "drain", "proxy-1", "--undo")
	waitForCheckpoint("proxy-2")
	testenv.RequireNoError(t, c.InjectFault("kill", "proxy-2"))
	for index, client := range []*countingClient{startClient(), silent} {
		client.sendLine("count")
		line, _ := client.stdout.ReadString('\n')
		expectEqual(t, line, fmt.Sprintln(index+1, "modbus"))
	}
}
