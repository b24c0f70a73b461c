package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// loadAttachment copies examples/attach, adds an SSH key and loads fileName.
func loadAttachment(t *testing.T, fileName string) lab.Attachment {
	t.Helper()
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("../../examples/attach")); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("ssh-keygen", "-t", "ed25519", "-N", "", "-f", filepath.Join(directory, "key")).CombinedOutput(); err != nil {
		t.Fatalf("ssh-keygen: %v\n%s", err, output)
	}
	attachment, err := lab.LoadAttachment(filepath.Join(directory, fileName))
	if err != nil {
		t.Fatal(err)
	}
	return attachment
}

func startClusterWithSSHHost(t *testing.T, fileName string) *cluster {
	t.Helper()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "/usr/sbin/sshd")
	return startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}, Attachment: loadAttachment(t, fileName)})
}

func TestOperatorsHostIsSlot(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "/usr/sbin/sshd")
	c := startCluster(t, lab.Options{
		CheapCounts: map[string]int{"ssh": 3}, Attachment: loadAttachment(t, "full-ssh.yaml"),
		// Identifiers then come from the emulator, and are translated.
		Rules: []byte("{version: 1, escalate_unsupported: false, hold_timeout_ms: 60000, escalate: {ssh: [chmod, factor]}}"),
	})
	t.Run("handoff", func(t *testing.T) {
		g := c.takeTarget(t, "ssh")
		run := g.openExecSession()
		expectEqual(t, run("hostname; touch /tmp/earlier"), "operator-vm")
		checkStateSurvives(g, run)
	})
	t.Run("reset", func(t *testing.T) {
		g := c.takeTarget(t, "ssh")
		var output string
		testenv.WaitUntil(t, "the host takes another session", func() bool {
			reply, _ := g.newSSHCommand("ssh", "target", "factor 91; ls /tmp").CombinedOutput() // it is refused during the reset
			output = strings.TrimSpace(string(reply))
			return strings.HasPrefix(output, "91:")
		})
		expectEqual(t, output, "91: 7 13")
	})
}

func TestIdentifiersComeFromTheOperatorsHost(t *testing.T) {
	t.Parallel()
	g := startClusterWithSSHHost(t, "full-ssh.yaml").takeTarget(t, "ssh")
	master := g.openMaster()
	run := g.shareMaster(master)
	directory := run("mktemp -d")
	expectEqual(t, run("factor 91"), "91: 7 13")
	g.run(g.newSSHCommand("ssh", master, "target", "cat > /tmp/script"), strings.NewReader("cd "+directory+" && echo exists\n"))
	expectEqual(t, run("bash /tmp/script"), "exists")
	expectEqual(t, run("name="+directory+"; echo ${name: -6}"), directory[len(directory)-6:])
	expectContains(t, run("tar cf - "+directory+" 2>/dev/null"), directory[1:])
}

func TestFailedHostCommandIsReportedWithItsOutput(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	attachment := loadAttachment(t, "full-ssh.yaml")
	attachment.Hosts[0].Command = []string{"sh", "-c", "echo no disk image; exit 3"}
	running, err := lab.Up(t.Context(), lab.Options{
		Directory: t.TempDir(), Binary: labtest.Build(t), CheapCounts: map[string]int{"ssh": 3}, Attachment: attachment,
	})
	if err == nil {
		t.Fatalf("the lab started, and Down returned %v", running.Down())
	}
	for _, expected := range []string{"vm-1 exited with status 3", "no disk image"} {
		if !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %q, expected it to contain %q", err, expected)
		}
	}
}

func TestThirdPartyServerIsCheapDecoy(t *testing.T) {
	t.Parallel()
	g := startClusterWithSSHHost(t, "cheap-ssh.yaml").takeTarget(t, "ssh")
	run := g.openExecSession()
	directory, pid := run("mktemp -d"), run("sleep 300 >/dev/null 2>&1 & echo $!")
	run("echo kept > " + directory + "/file")
	if details := g.RunCLI(t, "sessions", "show", g.expectSession("cheap", "none").ID); !strings.Contains(string(details), "third-party-1") {
		t.Fatalf("the session is not on third-party-1:\n%s", details)
	}
	expectEqual(t, run(fmt.Sprintf("chmod +x %s/file; grep -r kept %[1]s", directory)), directory+"/file:kept")
	g.expectSession("full", "committed")
	expectEqual(t, run("ps -p "+pid+" -o comm="), "sleep")
}

func TestWritesThatResembleReadsFollowAThirdPartyVisit(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "/usr/sbin/sshd")
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}, Attachment: loadAttachment(t, "cheap-ssh.yaml"), ReturnTTL: time.Hour})
	for name, write := range map[string]func(*target){
		"jobs": func(g *target) { g.run(g.newSSHCommand("ssh", "target", "jobs -x touch /tmp/jobs"), nil) },
		"key": func(g *target) {
			g.run(g.newSSHCommand("ssh", "-tt", "target"), strings.NewReader("touch /tmp/key\x0f\x15exit\r"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := c.takeTarget(t, "ssh")
			write(g)
			expectEqual(t, g.openExecSession()("chmod +x /tmp; ls /tmp/"+name), "/tmp/"+name)
		})
	}
}

// runRedisCommands sends commands in one connection.
func (g *target) runRedisCommands(commands ...string) string {
	g.t.Helper()
	client := g.Command(lab.AttackerNamespace, "redis-cli", "-h", g.Address.String(), "-p", fmt.Sprint(g.Port))
	return g.run(client, strings.NewReader(strings.Join(commands, "\n")))
}

func TestGenericAndRawProtocols(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "redis-server")
	const script = `EVAL "return redis.call('llen', 'items') + 40" 0`
	c := startCluster(t, lab.Options{
		CheapCounts: map[string]int{"redis": 2}, Attachment: loadAttachment(t, "redis.yaml"),
		Rules: []byte("{version: 1, hold_timeout_ms: 60000, escalate: {redis: ['^EVAL ']}}"),
	})
	g := c.takeTarget(t, "redis")
	expectEqual(t, g.runRedisCommands(`RPUSH items a "b\r\n*1"`, "LRANGE items 0 0", "GET missing", script, "LPOP items"), "2\na\n\n42\na")
	g.expectSession("full", "committed")

	g = c.takeTarget(t, "raw")
	expectEqual(t, g.runRedisCommands("RPUSH items captured", script), "1\n41")
	if input := g.readLoggedInput(g.expectSession("cheap", "none").ID); !strings.Contains(input, "captured") {
		t.Errorf("the logged input %q lacks the pushed value", input)
	}
	expectContains(t, string(c.RunCLI(t, "sessions", "list", "--json", "--protocol", "raw")), `"first_command":"*`)
}
