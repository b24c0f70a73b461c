package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/lab"
)

const (
	// hostileText would set a terminal's title, run a script and end an SQL literal.
	hostileText   = "\x1b]0;title\a\u009b<img src=x onerror=window.injected=1>\");--"
	analysisRules = "version: 1\nhold_timeout_ms: 60000\nvote_deadline_ms: 5000\nescalate: {ssh: ['chmod \\+x']}\nrisky: {ssh: ['^uname']}\n"
	// analysisInjection makes the replay of "echo $((6*7))" diverge.
	analysisInjection = "version: 1\ninject: [{name: digit, role: full, match: '^echo', find: '^42', replace: '43'}]\n"
)

// controlCharacter matches what a transcript, a table or JSON must not contain.
var controlCharacter = regexp.MustCompile(`[^\P{C}\n\t]`)

// analysis is a lab with three kinds of sessions in its log.
type analysis struct {
	*cluster
	// committedID has a terminal, a vote, a handoff and egress.
	// abortedID has hostileText in a command, a reply, a diff and a file name.
	committedID, abortedID string
	// digestsByMethod holds the SHA-256 of a file for each way of uploading.
	digestsByMethod map[string]string
}

func TestAnalysis(t *testing.T) {
	t.Parallel()
	injectFile := filepath.Join(t.TempDir(), "inject.yaml")
	if err := os.WriteFile(injectFile, []byte(analysisInjection), 0o644); err != nil {
		t.Fatal(err)
	}
	a := &analysis{digestsByMethod: map[string]string{}, cluster: startCluster(t, lab.Options{
		CheapCounts: map[string]int{"ssh": 8}, Rules: []byte(analysisRules), StandIn: lab.StandIn{InjectFile: injectFile},
	})}
	a.recordSessions(t)
	t.Run("search", a.checkSearch)
	t.Run("inert output", a.checkInertOutput)
	t.Run("tail and escalate", a.checkTailAndEscalate)
	t.Run("asciicast", a.checkAsciicast)
	t.Run("pcapng", a.checkPcapng)
	t.Run("stix", a.checkSTIX)
	t.Run("files", a.checkFiles)
	t.Run("cowrie follower", a.checkCowrieFollower)
	t.Run("console", a.checkConsole)
}

func (a *analysis) recordSessions(t *testing.T) {
	g := a.takeTarget(t, "ssh")
	run := g.openTerminalSession()
	for _, line := range []string{"id", "uname -a", "echo 'echo stage two' > /tmp/run", "chmod +x /tmp/run; /tmp/run", "curl -sS -o /dev/null http://files.example.test/a.sh", "ls -l /tmp"} {
		run(line)
	}
	a.committedID = g.expectSession("full", "committed").ID

	g = a.takeTarget(t, "ssh")
	master := g.openMaster()
	run = g.shareMaster(master)
	run("echo $((6*7)) '" + hostileText + "'")
	g.run(g.newSSHCommand("ssh", master, "target", "cat > '/tmp/"+hostileText+"'"), strings.NewReader("text"))
	run("touch /tmp/a; chmod +x /tmp/a")
	a.abortedID = g.expectSession("cheap", "aborted").ID
	const guessPassword = "import paramiko, sys\nt = paramiko.Transport(sys.argv[1])\ntry: t.connect(username=sys.argv[2], password=sys.argv[2])\nexcept paramiko.AuthenticationException: t.close()"
	g.run(g.Command(lab.AttackerNamespace, "/usr/bin/python3", "-c", guessPassword, g.Address.String(), hostileText), nil)

	g = a.takeTarget(t, "ssh")
	for method, option := range map[string]string{"sftp": "-s", "scp": "-O"} {
		path, digest := writeRandomFile(t, 3_000_000)
		g.run(g.newSSHCommand("scp", option, path, "target:/tmp/"+method), nil)
		a.digestsByMethod[method] = digest
	}
	path, digest := writeRandomFile(t, 3_000_000)
	g.run(g.newSSHCommand("ssh", "target", "cat > /tmp/stdin"), bytes.NewReader(readFile(t, path)))
	a.digestsByMethod["stdin"] = digest
}

func decodeLines[T any](t testing.TB, output []byte) (values []T) {
	t.Helper()
	for line := range bytes.Lines(output) {
		var value T
		if err := json.Unmarshal(line, &value); err != nil {
			t.Fatalf("line %q: %v", line, err)
		}
		values = append(values, value)
	}
	return values
}

func expectSubstrings(t *testing.T, text string, substrings ...string) {
	t.Helper()
	for _, expected := range substrings {
		if !strings.Contains(text, expected) {
			t.Errorf("%q is missing from %q", expected, text)
		}
	}
}

// startCLI starts a command that runs until the test ends. The result reads what it has printed.
func (a *analysis) startCLI(t *testing.T, arguments ...string) (*exec.Cmd, func() string) {
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	command := exec.Command(a.Binary, append(arguments, "--dir", a.Directory)...)
	command.Stdout, command.Stderr = output, output
	t.Cleanup(func() { _ = command.Wait() }) // It runs after the command has been killed.
	(&target{t: t}).startCommand(command)
	return command, func() string { return string(readFile(t, output.Name())) }
}

func (a *analysis) checkSearch(t *testing.T) {
	for _, testCase := range []struct {
		filters       []string
		expectedCount int
	}{
		{[]string{"--command", "CHMOD +x", "--protocol", "ssh", "--since", "1h"}, 2},
		{[]string{"--command", hostileText, "--outcome", "aborted"}, 1},
		{[]string{"--user", hostileText, "--password", hostileText}, 1},
		{[]string{"--file-hash", a.digestsByMethod["sftp"]}, 1},
		{[]string{"--until", "1h"}, 0},
	} {
		if found := decodeLines[loggedSession](t, a.RunCLI(t, append([]string{"sessions", "list", "--json"}, testCase.filters...)...)); len(found) != testCase.expectedCount {
			t.Errorf("%q selects %v, expected %d sessions", testCase.filters, found, testCase.expectedCount)
		}
	}
}

func (a *analysis) checkInertOutput(t *testing.T) {
	color := regexp.MustCompile(`\x1b\[[\d;]*m|\r\n`)
	for _, arguments := range [][]string{
		{"sessions", "list", "--json"}, {"sessions", "show", a.abortedID}, {"sessions", "show", "--json", a.abortedID},
		{"sessions", "replay", "--max-pause", "0", a.abortedID}, {"export", "cowrie"}, {"export", "asciicast", a.abortedID},
		{"export", "files", a.abortedID, "--output", t.TempDir()},
	} {
		output := color.ReplaceAllString(string(a.RunCLI(t, arguments...)), "")
		if expectSubstrings(t, output, "]0"); controlCharacter.MatchString(output) {
			t.Errorf("%q printed a control character: %q", arguments, output)
		}
	}
}

func (a *analysis) checkTailAndEscalate(t *testing.T) {
	g := a.takeTarget(t, "ssh")
	_, readTail := a.startCLI(t, "sessions", "tail", "--target", g.Address.String())
	testenv.WaitUntil(t, "tail has started", func() bool { return strings.Contains(readTail(), "Following") })
	run := g.openTerminalSession()
	run("cd /tmp")
	id := g.expectSession("cheap", "none").ID

	// Without the operator's key, the CLI uses the analyst's.
	keyPath := a.getOperatorKeyPath(t)
	if err := os.Rename(keyPath, keyPath+".hidden"); err != nil {
		t.Fatal(err)
	}
	refusal, _ := exec.Command(a.Binary, "sessions", "escalate", id, "--dir", a.Directory).CombinedOutput()
	if err := os.Rename(keyPath+".hidden", keyPath); err != nil {
		t.Fatal(err)
	}
	expectSubstrings(t, string(refusal), `has role "analyst"`)

	expectSubstrings(t, string(a.RunCLI(t, "sessions", "escalate", id[:20])), "is on full machine")
	expectEqual(t, run("pwd; factor 91"), "/tmp\n91: 7 13")
	testenv.WaitUntil(t, "tail has the last command", func() bool { return strings.Contains(readTail(), "> pwd; factor 91") })
	expectSubstrings(t, readTail(), "login accepted", "> cd /tmp", "escalated by rule manual:operator", "handoff committed")
}

func (a *analysis) getOperatorKeyPath(t *testing.T) string {
	deployment, err := a.LoadDeployment()
	if err != nil {
		t.Fatal(err)
	}
	return pki.GetFiles(deployment.PKIDirectory, config.OperatorName).Key
}
