package checker_test

import (
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/bench/checker"
	"decoysplice/internal/lab/labtest"
)

// overrideResult makes the function with signature return result at once.
func overrideResult(file, signature, result string) labtest.Replacement {
	return labtest.Replacement{File: file, Old: signature + " {", New: signature + " { return " + result + ";"}
}

func hasCause(findings checker.Findings, part string) bool {
	return slices.ContainsFunc(findings, func(group *checker.FindingGroup) bool { return strings.Contains(group.Cause, part) })
}

func TestBuildWithoutVotersFails(t *testing.T) {
	t.Parallel()
	bench := buildBench(t)
	binary := labtest.Build(t,
		overrideResult("internal/cluster/rules/rules.go", "IsRisky(protocolName, command string) bool", "false"),
		overrideResult("internal/cluster/rules/rules.go", "HasRiskyRules(protocolName string) bool", "false"))
	report, _ := runBench(t, bench, "run", workloadPath, "--hold-timeout=30s", "--duration=10s", "--protocols=ssh,smtp", "--binary", binary)
	if !hasCause(report.Violations, "not multicast") || !hasCause(report.Flags, "giveaway") || report.Votes.ExemptFallbackCount != 0 {
		t.Errorf("the violations are %v with %d exempt fallbacks, expected a missing multicast and a flag for each giveaway", report.Promises, report.Votes.ExemptFallbackCount)
	}
}
