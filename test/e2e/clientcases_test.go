package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/lab"
)

const escalatingCommand = "touch /tmp/trigger; chmod +x /tmp/trigger"

// runWithEachServer runs test on a lab with stand-in servers and on one with
// OpenSSH and Postfix.
func runWithEachServer(t *testing.T, options lab.Options, test func(*testing.T, *cluster)) {
	for name, isReal := range map[string]bool{"stand-in": false, "real": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := options
			options.Real = isReal
			test(t, startCluster(t, options))
		})
	}
}

func (g *target) runParamiko(caseName, firstCommand string) {
	g.t.Helper()
	g.run(g.Command(lab.AttackerNamespace, "/usr/bin/python3", "testdata/ssh_cases.py",
		g.Address.String(), g.User, g.Password, caseName, firstCommand), nil)
}

// TestSSHClientCases repeats what has broken other SSH proxies, in a session
// that starts on a cheap decoy and in one that has been handed off.
func TestSSHClientCases(t *testing.T) {
	t.Parallel()
	openSSHCases := map[string]func(g *target, master string){
		"exit status": checkExitStatus,
		"half-close":  checkHalfClose,
		"legacy scp":  func(g *target, master string) { checkTransfer(g, master, "scp") },
		"split SFTP":  func(g *target, master string) { checkTransfer(g, master, "sftp") },
		"full duplex": checkFullDuplex,
		"piped lines": checkPipedLines,
	}
	paramikoCases := []string{"late_stdin", "channel_limit", "resize", "keystroke", "rekey_and_keepalive"}
	runWithEachServer(t, lab.Options{CheapCounts: map[string]int{"ssh": 25}}, func(t *testing.T, c *cluster) {
		for phase, firstCommand := range map[string]string{"before": "whoami", "after": escalatingCommand} {
			for name, check := range openSSHCases {
				t.Run(name+" "+phase, func(t *testing.T) {
					g := c.takeTarget(t, "ssh")
					master := g.openMaster("-oRekeyLimit=1M", "-oServerAliveInterval=1", "-oServerAliveCountMax=60")
					g.shareMaster(master)(firstCommand)
					check(g, master)
				})
			}
			for _, name := range paramikoCases {
				t.Run(name+" "+phase, func(t *testing.T) { c.takeTarget(t, "ssh").runParamiko(name, firstCommand) })
			}
		}
		t.Run("Paramiko handoff", func(t *testing.T) {
			g := c.takeTarget(t, "ssh")
			g.runParamiko("handoff", "")
			g.expectSession("full", "committed")
		})
		// The sleep of checkHalfClose escalates, and this one is short enough for an emulator.
		t.Run("half-close on an emulator", func(t *testing.T) {
			g := c.takeTarget(t, "ssh")
			expectEqual(t, g.run(g.newSSHCommand("ssh", "target", "sleep 0.2; echo done"), nil), "done")
			g.waitForClosedSession()
			g.expectSession("cheap", "none")
		})
		t.Run("negotiation", func(t *testing.T) { checkNegotiation(c.takeTarget(t, "ssh")) })
	})
}

// An emulator also answers a long sleep if its escalation fails.
func TestLongSleepOnAnEmulator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{
		CheapCounts: map[string]int{"ssh": 3},
		Rules:       []byte("{version: 1, escalate_unsupported: false, vote_deadline_ms: 20000, risky: {ssh: [/proc/version]}}"),
	})
	t.Run("half-close", func(t *testing.T) {
		g := c.takeTarget(t, "ssh")
		expectEqual(t, g.run(g.newSSHCommand("ssh", "target", "sleep 1; echo done"), nil), "done")
		g.waitForClosedSession()
		g.expectSession("cheap", "none")
	})
	t.Run("late vote", func(t *testing.T) {
		g := c.takeTarget(t, "ssh")
		expectContains(t, g.runScript("echo a", "sleep 1", "cat /proc/version"), "a\nLinux version ")
		expectContains(t, string(g.RunCLI(t, "sessions", "show", g.waitForClosedSession())), " clean")
		g.expectSession("cheap", "none")
	})
}

func checkExitStatus(g *target, master string) {
	const script = `for i in $(seq 100); do ssh -F /dev/null "$1" "$2" 'exit 5'; echo $?; ssh -F /dev/null "$1" "$2" 'echo x'; echo $?; done`
	output := g.run(g.Command(lab.AttackerNamespace, "sh", "-c", script, "sh", master, g.Address.String()), nil)
	expectEqual(g.t, output+"\n", strings.Repeat("5\nx\n0\n", 100))
}

func checkHalfClose(g *target, master string) {
	expectEqual(g.t, g.shareMaster(master)("sleep 1; echo done"), "done")
}

func checkTransfer(g *target, master, program string) {
	path, digest := writeRandomFile(g.t, 5_000_000)
	if program == "scp" {
		g.run(g.newSSHCommand("scp", master, "-O", path, "target:/tmp/"), nil)
		g.run(g.newSSHCommand("scp", master, "-O", "target:/tmp/payload", path+".copy"), nil)
	} else {
		batch := fmt.Sprintf("put %s /tmp/\nget /tmp/payload %[1]s.copy\n", path)
		g.run(g.newSSHCommand("sftp", master, "-B", "65536", "-b", "-", "target"), strings.NewReader(batch))
	}
	if !bytes.Equal(readFile(g.t, path), readFile(g.t, path+".copy")) {
		g.t.Error("the downloaded copy differs")
	}
	expectEqual(g.t, g.shareMaster(master)("chmod +x /tmp/payload; sha256sum /tmp/payload"), digest+"  /tmp/payload")
	g.expectSession("full", "committed")
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func checkFullDuplex(g *target, master string) {
	content := strings.Repeat("0123456789abcdef", 1<<20)
	if output := g.run(g.newSSHCommand("ssh", master, "target", "cat"), strings.NewReader(content)); output != content {
		g.t.Errorf("cat returned %d bytes that differ from the %d sent", len(output), len(content))
	}
}

func checkPipedLines(g *target, master string) {
	const script = "cd /tmp\nV=7\necho one\necho 'factor 91' > run\nchmod +x run\n./run\necho $V\n"
	expectEqual(g.t, g.run(g.newSSHCommand("ssh", master, "target", "bash"), strings.NewReader(script)), "one\n91: 7 13\n7")
}

func checkNegotiation(g *target) {
	output, err := g.newSSHCommand("ssh", "-oLogLevel=INFO", "-oKexAlgorithms=diffie-hellman-group1-sha1", "target", "true").CombinedOutput()
	if err == nil || !bytes.Contains(output, []byte("no matching key exchange method")) {
		g.t.Errorf("an obsolete key exchange gave %q with error %v", output, err)
	}
	knownHosts := filepath.Join(g.t.TempDir(), "known_hosts")
	for _, command := range []string{"cd", escalatingCommand} {
		expectEqual(g.t, g.run(g.newSSHCommand("ssh", "-oUserKnownHostsFile="+knownHosts, "-oUpdateHostKeys=yes", "target", command), nil), "")
	}
	if keyCount := bytes.Count(readFile(g.t, knownHosts), []byte("\n")); keyCount != 3 {
		g.t.Errorf("the client learned %d host keys, expected 3", keyCount)
	}
}
