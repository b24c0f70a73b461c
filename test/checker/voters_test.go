package checker_test

import (
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/bench/checker"
)

func hasCause(findings checker.Findings, part string) bool {
	return slices.ContainsFunc(findings, func(group *checker.FindingGroup) bool { return strings.Contains(group.Cause, part) })
}

func TestBuildWithoutVotersFails(t *testing.T) {
	t.Parallel()
	bench := buildBench(t)
	binary := buildWithDefect(t, "no voters")
	report, _ := runBench(t, bench, "run", workloadPath, "--hold-timeout=30s", "--duration=10s", "--protocols=ssh,smtp", "--binary", binary)
	if !hasCause(report.Violations, "not multicast") || !hasCause(report.Flags, "giveaway") || report.Votes.ExemptFallbackCount != 0 {
		t.Errorf("the violations are %v with %d exempt fallbacks, expected a missing multicast and a flag for each giveaway", report.Promises, report.Votes.ExemptFallbackCount)
	}
}
