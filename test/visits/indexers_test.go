package visits

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestIndexersOfCells(t *testing.T) {
	t.Parallel()
	c := &cellLab{t: t, cluster: startCluster(t, lab.Options{CellCount: 2, IndexerCount: 2, FullCount: 2, CheapCounts: map[string]int{"ssh": 6}})}
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	c.deployment, err = c.LoadDeployment()
	testenv.RequireNoError(t, err)
	c.nodes = status.Nodes
	waitForOutput := func(isExpected func(output string) bool, arguments ...string) {
		testenv.WaitUntil(t, fmt.Sprint(arguments, " has the expected output"), func() bool {
			output, err := c.runCLI(arguments...)
			return err == nil && isExpected(output)
		})
	}
	hasCount := func(text string, count int) func(string) bool {
		return func(output string) bool { return strings.Count(output, text) == count }
	}
	// Only an agent's report has the program's path. A full machine's agent is in no cell.
	const program = "/usr/bin/seq 4242"
	writers, clients := c.openClients(true)
	for _, open := range clients {
		open.expectLine(trigger, triggerReply)
		open.expectLine("env seq 4242 | tail -n 1", "4242")
		open.logOut()
	}
	waitForOutput(hasCount(`"id":`, len(writers)), "sessions", "list", "--json", "--command", program)
	waitForOutput(hasCount(`"arguments":["seq","4242"]`, len(writers)), "export", "cowrie")

	// The first indexer of each cell shares its machine with a proxy, a capture node and an agent.
	isFirstIndexer := func(node lab.Node) bool { return node.Name == "indexer-1" || node.Name == "indexer-3" }
	c.applyFault(c.Kill, func(node lab.Node) bool {
		return slices.ContainsFunc(c.nodes, func(indexer lab.Node) bool { return isFirstIndexer(indexer) && indexer.Machine == node.Machine })
	})
	waitForOutput(hasCount(fmt.Sprintf(`"session_count":%d`, len(writers)), 1), "sessions", "top", "port", "--json", "--command", program)
	waitForOutput(func(string) bool { return true }, "export", "pcapng", "--command", program, "--output", filepath.Join(t.TempDir(), "packets"))

	c.applyFault(c.Kill, isInSecondCell)
	testenv.WaitUntil(t, "the list has the sessions of the first cell, and names the second", func() bool {
		output, err := c.runCLI("sessions", "list", "--json", "--command", program)
		if err == nil || !strings.Contains(output, `sessions of cell "cell-2" are missing`) {
			t.Fatalf("without a cell, the list has error %v and output %s", err, output)
		}
		return strings.Count(output, `"id":`) == len(writers)/2
	})
}
