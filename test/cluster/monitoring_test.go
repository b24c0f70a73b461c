package cluster_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

const monitoringDirectory = "../../deploy/monitoring/"

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	testenv.RequireNoError(t, err)
	return content
}

func writeTemporaryFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	testenv.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func runPromtool(t *testing.T, stdin []byte, arguments ...string) {
	t.Helper()
	command := exec.Command(testenv.RequireProgram(t, "promtool"), arguments...)
	command.Stdin = bytes.NewReader(stdin)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", command, err, output)
	}
}

func TestAlertsAreValidAndInTheRunbook(t *testing.T) {
	runPromtool(t, nil, "check", "rules", monitoringDirectory+"alerts.yaml")
	runPromtool(t, nil, "test", "rules", monitoringDirectory+"alerts_test.yaml")
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(readFile(t, monitoringDirectory+"alerts.yaml"), -1) {
		if !bytes.Contains(readFile(t, "../../docs/runbook.md"), match[1]) {
			t.Errorf("the runbook lacks %s", match[1])
		}
	}
}

func TestDashboardQueriesAreValid(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testenv.RequireNoError(t, json.Unmarshal(readFile(t, monitoringDirectory+"dashboard.json"), &dashboard))
	rules := []byte("groups:\n- name: dashboard\n  rules:\n")
	for panelIndex, panel := range dashboard.Panels {
		for index, target := range panel.Targets {
			rules = fmt.Appendf(rules, "  - {record: panel_%d_%d, expr: %q}\n", panelIndex, index, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	runPromtool(t, nil, "check", "rules", writeTemporaryFile(t, rules))
}

func TestEveryRoleServesTheMetricsThatQueriesName(t *testing.T) {
	t.Parallel()
	running := startLab(t, lab.Options{ProxyCount: 1, Rules: []byte("version: 1\nescalate:\n  smtp: [^MAIL]\n")})
	deployment, err := running.LoadDeployment()
	testenv.RequireNoError(t, err)
	startLoad(t, running)
	testenv.WaitUntil(t, "the proxy counts the sessions and their handoffs", func() bool {
		metrics := string(running.RunCLI(t, "metrics", "proxy-1"))
		return strings.Contains(metrics, "sessions_active 40\n") && regexp.MustCompile(`commits_total\{cause="handoff"\} [1-9]`).MatchString(metrics)
	})
	if output := running.RunCLI(t, "health", "--wait", "1m"); bytes.Count(output, []byte(" is ready\n")) != len(deployment.ListNodes()) {
		t.Errorf("health printed %q, expected a line for each node", output)
	}
	var served []byte
	for _, node := range deployment.ListNodes() {
		metrics := running.RunCLI(t, "metrics", node.Name)
		runPromtool(t, metrics, "check", "metrics")
		served = append(served, metrics...)
	}
	queries := slices.Concat(readFile(t, monitoringDirectory+"alerts.yaml"), readFile(t, monitoringDirectory+"dashboard.json"))
	for _, name := range regexp.MustCompile(`(decoysplice|process)_\w+(\{\w+="\w+"\})?`).FindAllString(string(queries), -1) {
		if !regexp.MustCompile(`\n` + regexp.QuoteMeta(name) + `[ {]`).Match(served) {
			t.Errorf("no node serves %s", name)
		}
	}
	runPromtool(t, nil, "check", "config", writeTemporaryFile(t, running.RunCLI(t, "config", "prometheus", "--pki", deployment.PKIDirectory)))

	profile := writeTemporaryFile(t, nil)
	running.RunCLI(t, "profile", "proxy-1", "--duration", "1s", "--output", profile)
	if output, err := exec.Command("go", "tool", "pprof", "-top", profile).CombinedOutput(); err != nil || !bytes.Contains(output, []byte("Type: cpu")) {
		t.Errorf("pprof: %v\n%s", err, output)
	}
}
