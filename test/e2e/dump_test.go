package e2e

import (
	"regexp"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

// The clients outnumber the ready servers, so their handoffs pass the hold timeout.
func TestConcurrentDumpsCompleteOrFailForLackOfResources(t *testing.T) {
	t.Parallel()
	const clientCount = 8
	shortHoldRules := regexp.MustCompile(`hold_timeout_ms: \d+`).ReplaceAll(rules.DefaultFile, []byte("hold_timeout_ms: 1"))
	program := testenv.RequireProgram(t, "mariadb-dump")
	g := startCluster(t, lab.Options{CheapCounts: map[string]int{"mysql": 3}, Rules: shortHoldRules}).takeTarget(t, "mysql")
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			command := g.Command(lab.AttackerNamespace, program, "--no-defaults", "-h"+g.Address.String(), "-u"+g.User, "-p"+g.Password, "mysql", "func")
			g.expectOutput(command, "", "^/\\*(?s:.*)CREATE TABLE `func`(?s:.*)Dump completed.*\\nstatus 0$|Out of memory(?s:.*)status [1-9]$")
		})
	}
	clients.Wait()
	g.expectSession("full", "committed")
}
