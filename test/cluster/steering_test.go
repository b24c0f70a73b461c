package cluster_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/lab"
)

func TestAddingDrainingAndRemovingProxyResetsNoSession(t *testing.T) {
	t.Parallel()
	running := startLab(t, lab.Options{ProxyCount: 3})
	deployment, err := running.LoadDeployment()
	testenv.RequireNoError(t, err)
	applyInventory := func(source []byte, expected flowtable.Health) {
		testenv.RequireNoError(t, os.WriteFile(deployment.Path, source, 0o600))
		running.RunCLI(t, "config", "apply")
		waitForHealth(t, running, "proxy-3", expected)
	}
	withoutProxy := regexp.MustCompile(` *- name: proxy-3\n.*\n.*\n`).ReplaceAll(deployment.Source, nil)
	applyInventory(withoutProxy, "")
	testenv.RequireNoError(t, running.EraseDisk("proxy-3"))
	sessions := startLoad(t, running)

	testenv.RequireNoError(t, os.WriteFile(deployment.Path, deployment.Source, 0o600))
	testenv.RequireNoError(t, running.Restart("proxy-3"))
	applyInventory(deployment.Source, flowtable.Ready)
	testenv.WaitUntil(t, "the added proxy has sessions", func() bool {
		sessions.replaceSessions()
		return getProxyReports(t, running)["proxy-3"].FlowCount > 0
	})

	running.RunCLI(t, "drain", "proxy-3", "--wait")

	applyInventory(withoutProxy, "")
	testenv.RequireNoError(t, running.Kill("proxy-3"))
	sessions.replaceSessions()
}

func TestPausedProxyKeepsItsSessions(t *testing.T) {
	t.Parallel()
	running := startLab(t, lab.Options{})
	sessions := startLoad(t, running)
	testenv.RequireNoError(t, running.Pause("proxy-1"))
	waitForHealth(t, running, "proxy-1", flowtable.Silent)
	testenv.RequireNoError(t, running.Resume("proxy-1"))
	sessions.replaceSessions()
}

func TestSessionsSurviveLossOfEitherSwitch(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "ip")
	running := startLab(t, lab.Options{SwitchCount: 2})
	// Half of these sessions are not on the proxy of their bucket.
	running.RunCLI(t, "drain", "proxy-2", "--wait")
	sessions := startLoad(t, running)
	running.RunCLI(t, "drain", "proxy-2", "--undo")
	for lost, survivorGateways := range map[string][2]string{"switch-1": {"10.202.0.10", "2001:db8:202::a"}, "switch-2": {"10.202.0.6", "2001:db8:202::6"}} {
		testenv.RequireNoError(t, running.Partition(lost))
		for index, prefix := range []string{"100.64.0.0/16", "2001:db8:64::/64"} {
			testenv.RequireNoError(t, running.Command(lab.InternetNamespace, "ip", "route", "replace", prefix, "via", survivorGateways[index]).Run())
		}
		sessions.replaceSessions()
		testenv.RequireNoError(t, running.Heal(lost))
	}
}

func TestClusterRestartsAndServesWithoutControllers(t *testing.T) {
	t.Parallel()
	running := startLab(t, lab.Options{})
	running.RunCLI(t, "drain", "proxy-2")
	status, err := running.Status()
	testenv.RequireNoError(t, err)
	for _, node := range status.Nodes {
		testenv.RequireNoError(t, running.Kill(node.Name))
	}
	for _, node := range status.Nodes {
		if node.Role != "controller" {
			testenv.RequireNoError(t, running.Restart(node.Name))
		}
	}
	testenv.WaitUntil(t, "the switch answers", func() bool { return exec.Command(running.Binary, "flows", "--dir", running.Directory).Run() == nil })
	waitForHealth(t, running, "proxy-1", flowtable.Ready)
	if !getProxyReports(t, running)["proxy-2"].Drained {
		t.Error("the restarted switch has lost the drain")
	}
	sessions := startLoad(t, running)
	testenv.RequireNoError(t, running.Kill("switch-1"))
	sessions.replaceSessions()
}

func TestRulesApplyAndDecoyDrainKeepSessions(t *testing.T) {
	t.Parallel()
	running := startLab(t, lab.Options{})
	sessions := startLoad(t, running)
	path := filepath.Join(t.TempDir(), "rules.yaml")
	testenv.RequireNoError(t, os.WriteFile(path, []byte("version: 1\nescalate:\n  smtp: ['(']\n"), 0o600))
	if output, err := exec.Command(running.Binary, "rules", "apply", path, "--dir", running.Directory).CombinedOutput(); err == nil || !bytes.Contains(output, []byte("rules.yaml:3: ")) {
		t.Errorf("an invalid pattern gives %q, %v, expected its line", output, err)
	}
	testenv.RequireNoError(t, os.WriteFile(path, []byte("version: 1\nescalate:\n  smtp: [^MAIL]\n"), 0o600))
	running.RunCLI(t, "drain", "smtp-1")
	running.RunCLI(t, "drain", "full-1")
	// An earlier session keeps its follower on full-1, which the new rule would promote.
	sessions.replaceSessions()
	running.RunCLI(t, "rules", "apply", path)
	sessions.replaceSessions()
	testenv.WaitUntil(t, "the new rule has caused a handoff", func() bool {
		return bytes.Contains(running.RunCLI(t, "sessions", "list", "--json"), []byte(`"full-2"`))
	})
	if bytes.Contains(running.RunCLI(t, "sessions", "list", "--json"), []byte(`"full-1"`)) {
		t.Error("a session was handed off to the drained machine")
	}
}

// BenchmarkFailureDetection times a fault until the switch has changed its rules.
func BenchmarkFailureDetection(b *testing.B) {
	running := startLab(b, lab.Options{})
	for expected, actions := range map[flowtable.Health][2]lab.Action{flowtable.Dead: {"kill", "restart"}, flowtable.Silent: {"pause", "resume"}} {
		b.Run(string(actions[0]), func(b *testing.B) {
			for b.Loop() {
				testenv.RequireNoError(b, running.InjectFault(actions[0], "proxy-1"))
				waitForHealth(b, running, "proxy-1", expected)
				b.StopTimer()
				testenv.RequireNoError(b, running.InjectFault(actions[1], "proxy-1"))
				waitForHealth(b, running, "proxy-1", flowtable.Ready)
				b.StartTimer()
			}
		})
	}
}
