package cluster_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// user runs decoysplice with one user id, in a directory of its own.
type user struct {
	t                 *testing.T
	uid               uint32
	binary, directory string
}

func newUser(t *testing.T, uid uint32) user {
	testenv.RequireRoot(t)
	binary := labtest.Build(t)
	// The path exceeds the limit for the address of a Unix socket.
	u := user{t: t, uid: uid, binary: binary, directory: filepath.Join(filepath.Dir(binary), "home "+strings.Repeat("x", 110))}
	testenv.RequireNoError(t, errors.Join(os.Mkdir(u.directory, 0o755), os.Chown(u.directory, int(uid), int(uid))))
	t.Cleanup(func() { u.runCommand(0, "", "lab", "down") })
	return u
}

func (u user) buildCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(u.binary, arguments...)
	command.Dir, command.Env = u.directory, []string{"HOME=" + u.directory, "PATH=/usr/bin:/bin"}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: u.uid, Gid: u.uid}}
	return command
}

func (u user) runCommand(expectedStatus int, expectedText string, arguments ...string) []byte {
	u.t.Helper()
	command := u.buildCommand(arguments...)
	command.Stdin = strings.NewReader("QUIT\r\n")
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedStatus || !strings.Contains(string(output), expectedText) {
		u.t.Fatalf("%q gives %v and %q, expected status %d and %q", arguments, err, output, expectedStatus, expectedText)
	}
	return output
}

func (u user) getStatus() (status lab.Status) {
	testenv.RequireNoError(u.t, json.Unmarshal(u.runCommand(0, "", "lab", "status", "--json"), &status))
	return status
}

func countRunningNodes(status lab.Status) int {
	count := 0
	for _, node := range status.Nodes {
		if arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID)); strings.Contains(string(arguments), "--name\x00"+node.Name+"\x00") {
			count++
		}
	}
	return count
}

func TestLabCommands(t *testing.T) {
	t.Parallel()
	for name, uid := range map[string]uint32{"root": 0, "rootless": 65534} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUser(t, uid)
			u.runCommand(1, "no lab is running", "lab", "status")
			u.runCommand(1, `unknown protocol "ftp"`, "lab", "up", "--cheap", "ftp=1")
			for range 2 {
				u.runCommand(0, "smtp", "lab", "up", "--detach", "--cheap", "smtp=3")
				u.runCommand(1, "already running", "lab", "up", "--detach")
				status := u.getStatus()
				if count := countRunningNodes(status); count != len(status.Nodes) {
					t.Errorf("%d of %d PIDs are those of their nodes", count, len(status.Nodes))
				}
				script := fmt.Sprintf("exec 3<>/dev/tcp/%s/25; head -n 1 <&3 >greeting; cat >&3; cat <&3; exit 7", status.Services[0].Address)
				u.runCommand(7, "221 ", "lab", "exec", "attacker", "--", "bash", "-c", script)
				if greeting, err := os.ReadFile(filepath.Join(u.directory, "greeting")); !strings.HasPrefix(string(greeting), "220 ") {
					t.Errorf("the working directory has the greeting %q, %v", greeting, err)
				}
				pidLimit, err := os.ReadFile("/proc/sys/kernel/pid_max")
				testenv.RequireNoError(t, err)
				u.runCommand(0, string(pidLimit), "lab", "exec", "attacker", "--", "cat", "/proc/sys/kernel/pid_max")
				u.runCommand(1, `unknown namespace "host"`, "lab", "exec", "host", "--", "true")
				u.runCommand(0, `"state":"up"`, "status", "--dir", "lab", "--json")
				u.runCommand(0, "is valid", "config", "check", "--dir", "lab")
				u.runCommand(0, "", "lab", "fault", "pause", "capture-1")
				u.runCommand(0, "", "lab", "down")
				if count := countRunningNodes(status); count != 0 {
					t.Errorf("%d nodes are running after lab down", count)
				}
			}
		})
	}
}

func TestForegroundLabEndsWithItsParent(t *testing.T) {
	t.Parallel()
	u := newUser(t, 0)
	for _, signal := range []os.Signal{os.Interrupt, os.Kill} {
		command := u.buildCommand("lab", "up", "--cheap", "smtp=3")
		stderr, err := command.StderrPipe()
		testenv.RequireNoError(t, errors.Join(err, command.Start()))
		for lines := bufio.NewScanner(stderr); lines.Scan() && !strings.Contains(lines.Text(), "Ctrl-C"); {
			t.Log(lines.Text())
		}
		status := u.getStatus()
		testenv.RequireNoError(t, command.Process.Signal(signal))
		if err := command.Wait(); signal == os.Interrupt && (err != nil || countRunningNodes(status) != 0) {
			t.Errorf("Ctrl-C gives %v and leaves %d nodes", err, countRunningNodes(status))
		}
		testenv.WaitUntil(t, "all nodes have exited", func() bool { return countRunningNodes(status) == 0 })
	}
}

func TestInitCreatesDeploymentAndOverwritesNothing(t *testing.T) {
	t.Parallel()
	u := newUser(t, 65534)
	u.runCommand(0, "pki: 17\n", "init", "site")
	u.runCommand(0, "pki: 0\n", "init", "site")
	u.runCommand(1, "persona learn", "config", "check", "--dir", "site")
	u.runCommand(1, "would be overwritten", "lab", "up", "--dir", "site")
}
