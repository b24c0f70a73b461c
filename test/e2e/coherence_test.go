package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

func TestScriptsAndSlowCommands(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*target){
		"a slow command keeps its machine":          checkSlowCommand,
		"type-ahead is handed off":                  checkTypeAhead,
		"a long script is voted on and handed off":  checkLongScript,
		"a vote judges its own line":                checkVoteInScript,
		"a line that differs is a divergence":       checkDivergenceInScript,
		"a script keeps its state and its ordering": checkHandoffInScript,
	}
	injectFile := filepath.Join(t.TempDir(), "inject.yaml")
	const injection = `version: 1
inject:
  - {name: some_decoys, role: cheap, match: /proc/version, decoy_share: 0.5, find: Linux, replace: svr04}
  - {name: all_decoys, role: cheap, match: lscpu, find: Architecture, replace: svr04}
  - {name: all_machines, role: full, match: differing, find: '42', replace: '43'}
`
	testenv.RequireNoError(t, os.WriteFile(injectFile, []byte(injection), 0o644))
	c := startCluster(t, lab.Options{
		CheapCounts: map[string]int{"ssh": len(tests)}, ReturnTTL: time.Hour, StandIn: lab.StandIn{InjectFile: injectFile},
		Rules: regexp.MustCompile(`(hold_timeout|vote_deadline)_ms: \d+`).ReplaceAll(rules.DefaultFile, []byte("${1}_ms: 20000")),
	})
	for name, check := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(c.takeTarget(t, "ssh"))
		})
	}
}

func (g *target) runScript(lines ...string) string {
	return g.run(g.newSSHCommand("ssh", "-T", "target", "bash"), strings.NewReader(strings.Join(lines, "\n")))
}

func checkSlowCommand(g *target) {
	run := g.openExecSession()
	run("factor 91")
	path := filepath.Join(g.t.TempDir(), "install")
	testenv.RequireNoError(g.t, os.WriteFile(path, []byte("sleep 8; echo installed\n"), 0o644))
	g.expectSession("full", "committed")
	g.run(g.newSSHCommand("scp", path, "target:/tmp/install"), nil)
	expectEqual(g.t, run("sh /tmp/install"), "installed")
}

func checkVoteInScript(g *target) {
	// Only a vote on the third line's reply can find that no ballot is clean.
	g.runScript("echo a", "sleep 0.2", "lscpu", "")
	details := string(g.RunCLI(g.t, "sessions", "show", g.waitForClosedSession()))
	if !strings.Contains(details, "giveaway") || strings.Contains(details, " clean") {
		g.t.Errorf("expected a vote with only giveaways:\n%s", details)
	}
	for _, lines := range [][]string{{"cat /proc/version", "echo b", ""}, {"cat /proc/version |", "head", ""}, {"cat /proc/version"}} {
		for range 4 { // half of the primaries have the giveaway
			output := g.runScript(append([]string{"echo a", "sleep 0.2"}, lines...)...)
			if !strings.HasPrefix(output, "a\nLinux version") {
				g.t.Fatalf("the script %q printed %q, expected a reply with no giveaway", lines, output)
			}
		}
	}
	g.expectSession("cheap", "none")
}

func checkLongScript(g *target) {
	lines, replies := strings.Repeat("echo a\n", 1500), strings.Repeat("a\n", 1500)
	startTime := time.Now()
	output := g.runScript(lines+"cut -d ' ' -f 1 /proc/version", lines+"factor 91", "")
	g.t.Log("the script took", time.Since(startTime))
	expectEqual(g.t, output, replies+"Linux\n"+replies+"91: 7 13")
}

func checkTypeAhead(g *target) {
	output := g.run(g.newSSHCommand("ssh", "-tt", "target"), strings.NewReader("head -n 1\na\ncat /proc/version\nfactor 91\nexit\n"))
	if !strings.Contains(output, "Linux version") || !strings.Contains(output, "91: 7 13") {
		g.t.Errorf("the lines that were typed during a command printed %q", output)
	}
	details := string(g.RunCLI(g.t, "sessions", "show", g.expectSession("full", "committed").ID))
	if !strings.Contains(details, "type-ahead") {
		g.t.Errorf("the risky line reached a cheap decoy, where no vote can find its reply:\n%s", details)
	}
}

func checkDivergenceInScript(g *target) {
	g.runScript("echo differing $((6*7))", "echo chmod +x a", "echo chmod +x b", "")
	details := string(g.RunCLI(g.t, "sessions", "show", g.expectSession("cheap", "aborted").ID))
	if !strings.Contains(details, "+++ actual") || strings.Contains(details, "hold timeout") {
		g.t.Errorf("expected a divergence with its diff:\n%s", details)
	}
}

func checkHandoffInScript(g *target) {
	output := g.runScript("cd $(mktemp -d)", "A=1", "echo 'echo b' > run", "bash", "echo a", "exit", "chmod +x run", "./run", "read B", "c", "echo $A$B")
	expectEqual(g.t, output, "a\nb\n1c")
	g.expectSession("full", "committed")
}

func (c *cluster) listFullHosts(t *testing.T) []lab.Node {
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	return slices.DeleteFunc(status.Nodes, func(node lab.Node) bool { return node.Tier != "full" })
}

func TestFullMachineFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}, Rules: rules.DefaultFile})
	hosts := c.listFullHosts(t)
	applyToHosts := func(action func(name string) error) {
		for _, host := range hosts {
			if err := action(host.Name); err != nil {
				t.Error(err)
			}
		}
	}

	t.Run("a late handoff gives the effect or a failure", func(t *testing.T) {
		g := c.takeTarget(t, "ssh")
		master := g.openMaster()
		applyToHosts(c.Pause)
		g.shareMaster(master)("id") // no follower can verify it yet
		resumed := make(chan struct{})
		time.AfterFunc(time.Second, func() { applyToHosts(c.Resume); close(resumed) })
		output, err := g.newSSHCommand("ssh", master, "target", "tar --version").CombinedOutput()
		<-resumed
		isFailure := err != nil && strings.Contains(string(output), "Resource temporarily unavailable")
		if !isFailure && !strings.HasPrefix(string(output), "tar (GNU tar)") {
			t.Errorf("the result is %v with the output %q", err, output)
		}
	})

	t.Run("a lost slot with a stored clock is not replayed", func(t *testing.T) {
		g := c.takeTarget(t, "ssh")
		master := g.openMaster()
		g.shareMaster(master)("factor 91; date +%N > /tmp/d")
		details := string(g.RunCLI(t, "sessions", "show", g.expectSession("full", "committed").ID))
		index := slices.IndexFunc(hosts, func(host lab.Node) bool { return strings.Contains(details, host.Decoys[0]) })
		testenv.RequireNoError(t, c.Kill(hosts[index].Name))
		// The proxy command keeps ssh from logging in again once the master has closed.
		output, err := g.newSSHCommand("ssh", master, "-oProxyCommand=false", "target", "cat /tmp/d").CombinedOutput()
		if err == nil {
			t.Errorf("the session goes on with the new value %q", output)
		}
	})
}
