package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/lab"
)

func TestSSHHandoff(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*target){
		"exec channels keep their state": func(g *target) { checkStateSurvives(g, g.openExecSession()) },
		"a pty keeps its state":          checkTerminalStateSurvives,
		"a typed file is unchanged":      checkTypedFileIsUnchanged,
		"2000 commands":                  checkLongTranscript,
		"50 MB upload":                   checkLargeUpload,
		"unsupported input escalates":    checkUnsupportedInput,
		"a returning attacker":           checkReturningAttacker,
	}
	runWithEachServer(t, lab.Options{CheapCounts: map[string]int{"ssh": len(tests), "telnet": 1}, ReturnTTL: time.Hour}, func(t *testing.T, c *cluster) {
		for name, check := range tests {
			t.Run(name, func(t *testing.T) { check(c.takeTarget(t, "ssh")) })
		}
		t.Run("a Telnet session keeps its environment", func(t *testing.T) { checkTelnetEnvironmentSurvives(c.takeTarget(t, "telnet")) })
	})
}

func checkStateSurvives(g *target, run runCommand) {
	kernel := run("uname -a")
	directory := run("mktemp -d") + "/"
	directory += run("name=$(mktemp | cut -d/ -f3); mkdir " + directory + "$name; echo $name")
	_, pid, _ := strings.Cut(run("sleep 300 >/dev/null 2>&1 & echo pid=$!"), "pid=")
	run("echo 'seq -s, 1 3' > " + directory + "/run")
	g.expectSession("cheap", "none")

	expectEqual(g.t, run(fmt.Sprintf("chmod +x %s/run && %[1]s/run", directory)), "1,2,3")
	g.expectSession("full", "committed")
	expectEqual(g.t, run("uname -a"), kernel)
	expectEqual(g.t, run("stat -c %n "+directory), directory)
	expectEqual(g.t, run("ps -p "+pid+" -o comm="), "sleep")
	expectEqual(g.t, run("kill -0 "+pid+" && echo alive"), "alive")
}

func checkTerminalStateSurvives(g *target) {
	run := g.openTerminalSession()
	run("mkdir -p /tmp/work && cd /tmp/work")
	token := run("export TOKEN=$(mktemp); echo $TOKEN")
	checkStateSurvives(g, run)
	expectEqual(g.t, run("pwd; printenv TOKEN"), "/tmp/work\n"+token)
}

func checkLongTranscript(g *target) {
	run := g.openTerminalSession()
	for index := range 2000 {
		run(fmt.Sprintf("echo line-%d >> /tmp/lines", index))
	}
	g.expectSession("cheap", "none")
	expectEqual(g.t, run("chmod +x /tmp/lines; sed -n '$=' /tmp/lines"), "2000")
	g.expectSession("full", "committed")
}

// writeRandomFile returns the path and SHA-256 of a new file of size bytes.
func writeRandomFile(t *testing.T, size int) (path, digest string) {
	content := make([]byte, size)
	rand.Read(content)
	path = filepath.Join(t.TempDir(), "payload")
	if err := os.WriteFile(path, content, 0o644); err != nil {
		t.Fatal(err)
	}
	return path, fmt.Sprintf("%x", sha256.Sum256(content))
}

func checkLargeUpload(g *target) {
	path, digest := writeRandomFile(g.t, 50_000_000)
	master := g.openMaster()
	g.run(g.newSSHCommand("sftp", master, "-b", "-", "target"), strings.NewReader("put "+path+" /tmp/payload\n"))
	g.expectSession("cheap", "none")
	expectEqual(g.t, g.shareMaster(master)("chmod +x /tmp/payload; sha256sum --tag /tmp/payload"), "SHA256 (/tmp/payload) = "+digest)
	g.expectSession("full", "committed")
}

func checkUnsupportedInput(g *target) {
	expectEqual(g.t, g.openExecSession()("factor 91"), "91: 7 13")
	g.expectSession("full", "committed")
}

func checkReturningAttacker(g *target) {
	path, digest := writeRandomFile(g.t, 100_000)
	g.run(g.newSSHCommand("scp", path, "target:/tmp/payload"), nil)
	expectEqual(g.t, g.run(g.newSSHCommand("ssh", "target", "sha256sum /tmp/payload"), nil), digest+"  /tmp/payload")
}

func TestFollowerThatDiffersInOneDigitIsNeverPromoted(t *testing.T) {
	t.Parallel()
	injectFile := filepath.Join(t.TempDir(), "inject.yaml")
	const injection = "version: 1\ninject: [{name: digit, role: full, match: '^echo', find: '42', replace: '43'}]\n"
	if err := os.WriteFile(injectFile, []byte(injection), 0o644); err != nil {
		t.Fatal(err)
	}
	g := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}, StandIn: lab.StandIn{InjectFile: injectFile}}).takeTarget(t, "ssh")
	run := g.openExecSession()
	expectEqual(t, run("echo $((6*7))"), "42")
	run("touch /tmp/a; chmod +x /tmp/a")
	expectEqual(t, run("echo $((6*7))"), "42")
	details := string(g.RunCLI(t, "sessions", "show", g.expectSession("cheap", "aborted").ID))
	if !strings.Contains(details, "-42") || !strings.Contains(details, "+43") {
		t.Errorf("the session has no diff of the digit:\n%s", details)
	}
}
