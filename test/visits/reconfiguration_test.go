package visits

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

func replaceInFile(t *testing.T, path, text, replacement string) {
	content, err := os.ReadFile(path)
	testenv.RequireNoError(t, err)
	expectContains(t, string(content), text)
	testenv.RequireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), text, replacement)), 0o644))
}

func TestAddedDecoysGetNoSessionUntilTheirHostRunsThem(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	expectPendingRestart := func(host, reason string) {
		output, _ := exec.CommandContext(t.Context(), v.Binary, "health", "agent-1", "--dir", v.Directory).CombinedOutput()
		expectContains(t, string(output), "decoy host "+host+" does not "+reason)
		testenv.RequireNoError(t, v.Restart(host))
	}
	v.applyChange(t, func(f deploymentFiles) {
		host := &f.Agents[0].Hosts[len(f.Agents[0].Hosts)-1]
		host.Decoys = append(host.Decoys, config.Decoy{Name: "added", Count: 8, Tier: "full", Persona: "lab", Protocols: []string{"ssh"}})
	})
	for index := range 8 {
		v.withSource(index).expectOnce(trigger, triggerReply)
	}
	v.applyChange(t, func(f deploymentFiles) { f.findDecoy("added").Count = 1 })
	expectPendingRestart("full-host-1", "run the full decoy added-1")
	v.RunCLI(t, "health", "--wait", "2m")
	v.applyChange(t, func(f deploymentFiles) { f.findDecoy("full-1").Protocols = []string{"ssh", "modbus"} })
	expectPendingRestart("full-host-1", "serve modbus on the decoy full-1")
	v.RunCLI(t, "health", "--wait", "2m")
}

func TestFullMachineFollowsItsLimitAndItsPersonasKernel(t *testing.T) {
	t.Parallel()
	const release = "6.1.0-99-amd64"
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, FullSessionLimit: 7, CheapCounts: map[string]int{"ssh": 1}}).newVisitor(t, "ssh")
	connected := v.openClient()
	value := connected.runLine("head -c 9 /dev/urandom | base64 | tee /tmp/f")
	deployment, err := v.LoadDeployment()
	testenv.RequireNoError(t, err)
	replaceInFile(t, deployment.Personas["lab"], connected.runLine("uname -r"), release)
	replaceInFile(t, filepath.Join(v.Directory, config.FileName), "session_limit: 7", "session_limit: 50")
	v.RunCLI(t, "config", "apply")
	testenv.RequireNoError(t, v.Restart("cheap-host-1"))
	sourceIndex := 0
	testenv.WaitUntil(t, "a handoff keeps the persona's kernel", func() bool {
		sourceIndex++
		script := "uname -r\n" + trigger + "\nuname -r; cut -d' ' -f3 /proc/version\n"
		return runCommand(v.withSource(sourceIndex).newClientCommand(), script) == strings.Join([]string{release, triggerReply, release, release}, "\n")
	})
	connected.expectLine("cat /tmp/f", value)
}
