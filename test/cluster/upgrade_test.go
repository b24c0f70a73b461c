package cluster_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// unitUserID needs no account.
const unitUserID = "64123"

func terminateNode(t *testing.T, running *labtest.Lab, name string) {
	status, err := running.Status()
	testenv.RequireNoError(t, err)
	for _, node := range status.Nodes {
		if node.Name == name && node.PID > 0 {
			testenv.RequireNoError(t, syscall.Kill(node.PID, syscall.SIGTERM))
			testenv.WaitUntil(t, name+" has exited", func() bool { return syscall.Kill(node.PID, 0) != nil })
		}
	}
}

// traceUnit returns the prefix of a command whose system calls the unit of role must permit.
func traceUnit(t *testing.T, role string) []string {
	trace := testenv.NewUnitTrace(t, "../../deploy/systemd/decoysplice-"+role+"@.service", "../../deploy/systemd/decoysplice-.service.d/00-hardening.conf")
	t.Cleanup(func() {
		if refused := trace.ListRefusedCalls(t); len(refused) > 0 {
			t.Errorf("the unit of the %s refuses %q", role, refused)
		}
	})
	return trace.Prefix
}

// startAsUnit runs node without root, with only the capabilities of its systemd unit. The
// test fails if it makes a system call that the unit refuses.
func startAsUnit(t *testing.T, running *labtest.Lab, binary string, node config.Node) *exec.Cmd {
	capabilities := "-all"
	unit := readFile(t, "../../deploy/systemd/decoysplice-"+string(node.Role)+"@.service")
	for _, name := range regexp.MustCompile(`CAP_(\w+)`).FindAllSubmatch(regexp.MustCompile(`AmbientCapabilities=.*`).Find(unit), -1) {
		capabilities += ",+" + strings.ToLower(string(name[1]))
	}
	command := running.Command(node.Name, slices.Concat(
		[]string{"setpriv", "--reuid", unitUserID, "--regid", unitUserID, "--clear-groups", "--no-new-privs", "--inh-caps=" + capabilities, "--ambient-caps=" + capabilities},
		traceUnit(t, string(node.Role)),
		[]string{binary, string(node.Role), "--config", filepath.Join(running.Directory, config.FileName), "--name", node.Name, "--log-format", "json"})...)
	if node.Role == pki.RoleAgent {
		file, err := running.OpenNamespace(lab.GetDecoyNamespace(node.Name))
		testenv.RequireNoError(t, err)
		defer file.Close()
		command.Args, command.ExtraFiles = append(command.Args, "--decoy-namespace", "/proc/self/fd/3"), []*os.File{file}
	}
	log, err := os.Create(filepath.Join(running.Directory, lab.LogDirectoryName, node.Name+".log"))
	testenv.RequireNoError(t, err)
	defer log.Close()
	command.Stderr = log
	testenv.RequireNoError(t, command.Start())
	return command
}

// The steps are those of docs/operations.md.
func TestRollingUpgradeResetsNoSession(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "setpriv")
	running := startLab(t, lab.Options{})
	binary := labtest.Build(t, labtest.Replacement{File: "internal/base/release/release.go", Old: "var version string", New: `var version = "next"`})
	deployment, err := running.LoadDeployment()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.Chmod(filepath.Dir(running.Directory), 0o755))
	var upgraded []*exec.Cmd
	t.Cleanup(func() {
		for _, command := range upgraded {
			_, _ = command.Process.Kill(), command.Wait() // Wait reports the kill.
		}
	})
	sessions := startLoad(t, running)

	order, nodes := []pki.Role{pki.RoleController, pki.RoleCapture, pki.RoleSwitch, pki.RoleAgent, pki.RoleProxy}, deployment.ListNodes()
	slices.SortStableFunc(nodes, func(a, b config.Node) int { return slices.Index(order, a.Role) - slices.Index(order, b.Role) })
	for _, node := range nodes {
		holdsSessions := node.Role == pki.RoleProxy || node.Role == pki.RoleAgent
		if holdsSessions {
			running.RunCLI(t, "drain", node.Name)
			sessions.replaceSessions()
			running.RunCLI(t, "drain", node.Name, "--wait")
		}
		terminateNode(t, running, node.Name)
		_ = exec.Command("chown", "-R", unitUserID, running.Directory).Run() // Other nodes' files come and go.
		upgraded = append(upgraded, startAsUnit(t, running, binary, node))
		running.RunCLI(t, "health", node.Name, "--wait", "1m")
		if holdsSessions {
			running.RunCLI(t, "drain", node.Name, "--undo")
		}
		if !bytes.Contains(running.RunCLI(t, "metrics", node.Name), []byte(`build_info{version="next"}`)) {
			t.Errorf("%s does not run the new version", node.Name)
		}
	}
	sessions.replaceSessions()

	urlPath := filepath.Join(t.TempDir(), "url")
	testenv.RequireNoError(t, os.WriteFile(urlPath, []byte("http://127.0.0.1:8470/"), 0o600))
	for role, arguments := range map[string][]string{
		"console": {"console", "--listen", "127.0.0.1:8470"},
		"webhook": {"export", "webhook", "--url-file", urlPath, "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")},
	} {
		indexDirectory := t.TempDir()
		command := running.Command(lab.OperatorNamespace, slices.Concat(traceUnit(t, role), []string{binary}, arguments,
			[]string{"--config", filepath.Join(running.Directory, config.FileName), "--index", indexDirectory})...)
		output, err := command.StdoutPipe()
		testenv.RequireNoError(t, err)
		command.Stderr = command.Stdout
		testenv.RequireNoError(t, command.Start())
		upgraded = append(upgraded, command)
		testenv.RequireNoError(t, readUntilMatch(output, `Following|http://127`))
	}
	sessions.replaceSessions()
}

func readUntilMatch(output io.Reader, pattern string) error {
	var text strings.Builder
	if !regexp.MustCompile(pattern).MatchReader(bufio.NewReader(io.TeeReader(output, &text))) {
		return fmt.Errorf("the output is %q, expected a match of %q", text.String(), pattern)
	}
	return nil
}
