package checker_test

import (
	"testing"

	"decoysplice/internal/lab/labtest"
)

func TestRunStartsAfterSlowWorkersAreReady(t *testing.T) {
	t.Parallel()
	bench := buildBench(t, labtest.Replacement{
		File: "internal/bench/runner/child.go",
		Old:  "generator := attacker.Generator{",
		New:  "delay, stop := context.WithTimeout(ctx, 2*w.GetWindow().End); <-delay.Done(); stop(); generator := attacker.Generator{",
	})
	report, _ := runBench(t, bench, "run", workloadPath, "--hold-timeout=30s", "--binary", labtest.Build(t))
	requireCleanReport(t, report)
}
