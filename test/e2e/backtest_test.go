package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"decoysplice/internal/analysis/backtest"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// TestBacktestFindsCausesThatTheRecordedRulesHid covers triage-6.
func TestBacktestFindsCausesThatTheRecordedRulesHid(t *testing.T) {
	t.Parallel()
	const recordedRules = "version: 1\nhold_timeout_ms: 60000\nescalate_unsupported: false\nescalate: {ssh: [chmod]}\n"
	r := &triage{lastSource: netip.MustParseAddr("198.18.1.0"), analysis: &analysis{
		cluster: startCluster(t, lab.Options{Rules: []byte(recordedRules), CheapCounts: map[string]int{"ssh": 3}, ReturnTTL: time.Hour}),
	}}
	r.playSequences(t, []sequence{
		{Steps: []map[string]any{{"exec": "id"}, {"exec": "factor 91"}, {"exec": "factor 77"}}},
		{Steps: []map[string]any{{"exec": "chmod +x /tmp"}, {"exec": "sleep 3000 >/dev/null 2>&1 &"}}},
		{Steps: []map[string]any{{"exec": "chmod +x /tmp"}, {"exec": "id"}}},
	})
	for rules, expected := range map[string]string{
		"version: 1\n": "map[background job:1 unsupported input:1]",
		"version: 1\nescalate_unsupported: false\n": "map[background job:1]",
		recordedRules: "map[chmod:2]",
	} {
		path, counts := filepath.Join(t.TempDir(), "rules.yaml"), map[string]int{}
		testenv.RequireNoError(t, os.WriteFile(path, []byte(rules), 0o644))
		for _, result := range decodeLines[backtest.Result](t, r.RunCLI(t, "rules", "backtest", path, "--json")) {
			if result.EscalationCount > 0 {
				counts[result.Name] = result.EscalationCount
			}
		}
		expectEqual(t, fmt.Sprint(counts), expected)
	}
}
