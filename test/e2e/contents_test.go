package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// fileTransfer copies files over one SSH connection by one method.
type fileTransfer struct {
	*target
	master, method string
}

func (f fileTransfer) copyFile(source, destination string) {
	arguments := []string{f.master, source, destination}
	if f.method == "scp" {
		arguments = append([]string{"-O"}, arguments...)
	}
	f.run(f.newSSHCommand("scp", arguments...), nil)
}

func (f fileTransfer) uploadFile(path, content string) {
	if f.method == "stdin" {
		f.run(f.newSSHCommand("ssh", f.master, "target", "cat > "+path), strings.NewReader(content))
		return
	}
	localPath := filepath.Join(f.t.TempDir(), "upload")
	testenv.RequireNoError(f.t, os.WriteFile(localPath, []byte(content), 0o644))
	f.copyFile(localPath, "target:"+path)
}

func (f fileTransfer) expectFile(path, expected string) {
	f.t.Helper()
	expectedDigest := fmt.Sprintf("%x", sha256.Sum256([]byte(expected)))
	expectEqual(f.t, f.shareMaster(f.master)("sha256sum "+path), expectedDigest+"  "+path)
	localPath := filepath.Join(f.t.TempDir(), "download")
	f.copyFile("target:"+path, localPath)
	downloaded, err := os.ReadFile(localPath)
	testenv.RequireNoError(f.t, err)
	expectEqual(f.t, fmt.Sprintf("%x", sha256.Sum256(downloaded)), expectedDigest)
}

const readUUID = "cat /proc/sys/kernel/random/uuid"

// createIdentifiers returns a script of several messages that names a new
// UUID and a new process, and a text in which that PID is only a number.
func createIdentifiers(run runCommand) (script, unrelatedText string) {
	padding := strings.Repeat("# padding\n", 10_000)
	uuid, pid := run(readUUID), run("sleep 300 >/dev/null 2>&1 & echo $!")
	return padding + "ls -d " + uuid + "\nkill -0 " + pid + "\n", padding + "Please wait " + pid + " ms.\n"
}

func TestFileContentsAreNeverTranslated(t *testing.T) {
	t.Parallel()
	methods := []string{"sftp", "scp", "stdin"}
	tests := map[string]func(fileTransfer){
		"equal identifiers":              checkEqualIdentifiersPermitHandoff,
		"across a handoff":               checkContentsAcrossHandoff,
		"a script names temporary files": checkScriptFindsTemporaryFiles,
	}
	runWithEachServer(t, lab.Options{CheapCounts: map[string]int{"ssh": len(methods) * len(tests)}}, func(t *testing.T, c *cluster) {
		for name, check := range tests {
			for _, method := range methods {
				t.Run(name+"/"+method, func(t *testing.T) {
					g := c.takeTarget(t, "ssh")
					check(fileTransfer{target: g, master: g.openMaster(), method: method})
				})
			}
		}
	})
}

func TestDifferingIdentifierInAnUploadBlocksTheHandoff(t *testing.T) {
	t.Parallel()
	c := startClusterWithSSHHost(t, "cheap-ssh.yaml")
	for _, method := range []string{"sftp", "scp", "stdin"} {
		t.Run(method, func(t *testing.T) {
			g := c.takeTarget(t, "ssh")
			checkIdentifierBlocksHandoff(fileTransfer{target: g, master: g.openMaster(), method: method})
		})
	}
}

// Bundled decoys have equal identifiers, so only a third-party decoy gives the proxy any to translate.
func TestDifferingIdentifiersInFilesAreNeverTranslated(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "/usr/sbin/sshd")
	c := startCluster(t, lab.Options{
		CheapCounts: map[string]int{"ssh": 3}, Attachment: loadAttachment(t, "cheap-ssh.yaml"),
		Rules: []byte("{version: 1, hold_timeout_ms: 60000, escalate: {ssh: [factor]}}"),
	})
	for _, method := range []string{"sftp", "scp", "stdin"} {
		t.Run(method, func(t *testing.T) {
			g := c.takeTarget(t, "ssh")
			master := g.openMaster()
			checkContentsAcrossHandoff(fileTransfer{target: g, master: master, method: method})
			// A command's UUID is translated, so it differs from the file's.
			run := g.shareMaster(master)
			uuid := run("sed -n 's/^ls -d //p' /tmp/script")
			expectEqual(t, run("grep -c "+uuid+" /tmp/script; true"), "0")
		})
	}
}

func (f fileTransfer) uploadIdentifiersAndEscalate() (script string) {
	run := f.shareMaster(f.master)
	script, _ = createIdentifiers(run)
	f.uploadFile("/tmp/script", script)
	run("chmod +x /tmp/script")
	return script
}

func checkEqualIdentifiersPermitHandoff(f fileTransfer) {
	script := f.uploadIdentifiersAndEscalate()
	f.expectSession("full", "committed")
	f.expectFile("/tmp/script", script)
}

func checkIdentifierBlocksHandoff(f fileTransfer) {
	script := f.uploadIdentifiersAndEscalate()
	details := string(f.RunCLI(f.t, "sessions", "show", f.expectSession("cheap", "aborted").ID))
	if expected := "an uploaded file contains an identifier"; !strings.Contains(details, expected) {
		f.t.Errorf("the session lacks the reason %q:\n%s", expected, details)
	}
	f.expectFile("/tmp/script", script)
}

func checkContentsAcrossHandoff(f fileTransfer) {
	run := f.shareMaster(f.master)
	script, unrelatedText := createIdentifiers(run)
	f.uploadFile("/tmp/text", unrelatedText)
	expectEqual(f.t, run("factor 91"), "91: 7 13")
	f.expectSession("full", "committed")
	f.uploadFile("/tmp/script", script)
	f.expectFile("/tmp/text", unrelatedText)
	f.expectFile("/tmp/script", script)
}

func checkScriptFindsTemporaryFiles(f fileTransfer) {
	run := f.shareMaster(f.master)
	paths := []string{run("mktemp -d"), run("mktemp"), run("mktemp /tmp/a.XXXX.sh")}
	script := "ls -dU " + strings.Join(paths, " ") + "\n"
	f.uploadFile("/tmp/early", script)
	expectEqual(f.t, run("factor 91"), "91: 7 13")
	f.expectSession("full", "committed")
	f.uploadFile("/tmp/late", script)
	expectEqual(f.t, run("sh /tmp/early"), strings.Join(paths, "\n"))
	expectEqual(f.t, run("sh /tmp/late"), strings.Join(paths, "\n"))
}

// checkTypedFileIsUnchanged sends no EOF key, which a terminal ignores if it
// arrives before the shell has started the command.
func checkTypedFileIsUnchanged(g *target) {
	f := fileTransfer{target: g, master: g.openMaster()}
	run := g.shareMaster(f.master)
	content := run(readUUID) + "\n"
	expectEqual(g.t, run("factor 91"), "91: 7 13")
	terminal := g.newSSHCommand("ssh", f.master, "-tt", "target")
	terminal.Stdin = strings.NewReader("cat > /tmp/typed\n" + content)
	g.startCommand(terminal)
	testenv.WaitUntil(g.t, "the typed line is in the file", func() bool { return run("cat /tmp/typed 2>/dev/null | wc -l") == "1" })
	f.expectFile("/tmp/typed", content)
}
