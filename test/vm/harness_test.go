// Package vm tests QEMU guests on a running lab, with the shipped rules and OpenSSH.
// Each guest's only link is a tap interface in a namespace of the lab.
package vm

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

const (
	// slowTimeout allows for software emulation on a busy machine.
	slowTimeout = 5 * time.Minute
	// trigger has no effect other than a handoff.
	trigger, triggerReply = "factor 91", "91: 7 13"
)

type cluster struct {
	*labtest.Lab
	sourceCount atomic.Int32
}

func (c *cluster) getStatus(t *testing.T) lab.Status {
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	return status
}

func (c *cluster) findNode(t *testing.T, name string) lab.Node {
	nodes := c.getStatus(t).Nodes
	return nodes[slices.IndexFunc(nodes, func(node lab.Node) bool { return node.Name == name })]
}

// countLogEntries counts the lines in the agents' logs that have all of parts.
func (c *cluster) countLogEntries(t *testing.T, parts ...string) (count int) {
	paths, err := filepath.Glob(filepath.Join(c.Directory, lab.LogDirectoryName, "agent-*.log"))
	testenv.RequireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testenv.RequireNoError(t, err)
		for line := range strings.Lines(string(content)) {
			if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) }) {
				count++
			}
		}
	}
	return count
}

// waitForService waits until a host has entered service expectedCount times.
func (c *cluster) waitForService(t *testing.T, hostName string, expectedCount int) {
	t.Helper()
	waitUntil(t, hostName+" is in service", func() bool { return c.countLogEntries(t, "is in service", "host="+hostName+" ") >= expectedCount })
}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(slowTimeout); !isSatisfied(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s until %s", slowTimeout, description)
		}
	}
}

// attacker has a source address of its own, and so a visit of its own.
type attacker struct {
	*cluster
	lab.Service
	t      *testing.T
	source netip.Addr
}

func (c *cluster) newAttacker(t *testing.T) attacker {
	index, services := int(c.sourceCount.Add(1)), c.getStatus(t).Services
	return attacker{cluster: c, Service: services[index%len(services)], t: t, source: netip.AddrFrom4([4]byte{198, 19, byte(index), 1})}
}

func (a attacker) newCommand(arguments ...string) *exec.Cmd {
	return a.Command(lab.AttackerNamespace, append([]string{"timeout", fmt.Sprint(slowTimeout.Seconds())}, arguments...)...)
}

// newSSHCommand runs ssh, scp or sftp, for which the host is "target".
func (a attacker) newSSHCommand(program string, arguments ...string) *exec.Cmd {
	return a.newCommand(append([]string{
		testenv.RequireProgram(a.t, "sshpass"), "-p", a.Password, program, "-F/dev/null", "-oHostName=" + a.Address.String(), "-oUser=" + a.User,
		"-oBindAddress=" + a.source.String(), "-oLogLevel=ERROR", "-oStrictHostKeyChecking=accept-new", "-oUserKnownHostsFile=/dev/null",
		"-oPubkeyAuthentication=no", "-oKexAlgorithms=curve25519-sha256",
	}, arguments...)...)
}

// getOutput returns the trimmed stdout and stderr, followed by any error.
func getOutput(command *exec.Cmd, stdin string) string {
	command.Stdin = strings.NewReader(stdin)
	output, err := command.CombinedOutput()
	if err != nil {
		output = fmt.Append(output, err)
	}
	return strings.TrimSpace(string(output))
}

func (a attacker) runLine(line string) string {
	return getOutput(a.newSSHCommand("ssh", "target", line), "")
}

func (a attacker) expectReply(line, expected string) {
	a.t.Helper()
	expectEqual(a.t, a.runLine(line), expected)
}

// waitForFullMachine returns the full machine that the capture log has for the attacker.
func (a attacker) waitForFullMachine() (decoyName string) {
	waitUntil(a.t, "the log shows a full machine", func() bool {
		for line := range bytes.Lines(a.RunCLI(a.t, "sessions", "list", "--json", "--source", a.source.String())) {
			var session struct{ Tier, Decoy string }
			testenv.RequireNoError(a.t, json.Unmarshal(line, &session))
			if session.Tier == "full" {
				decoyName = session.Decoy
			}
		}
		return decoyName != ""
	})
	return decoyName
}

// terminal is an interactive shell that stays open.
type terminal struct {
	stdin  io.WriteCloser
	stdout io.Reader
}

func (a attacker) openTerminal() terminal {
	command := a.newSSHCommand("ssh", "-tt", "-oSetEnv=TERM=dumb", "target")
	stdin, err := command.StdinPipe()
	testenv.RequireNoError(a.t, err)
	stdout, err := command.StdoutPipe()
	testenv.RequireNoError(a.t, err)
	testenv.RequireNoError(a.t, command.Start())
	a.t.Cleanup(func() {
		_, _ = io.WriteString(stdin, "exit\r") // The session may have ended.
		_ = command.Wait()
	})
	opened := terminal{stdin: stdin, stdout: stdout}
	opened.readToPrompt()
	return opened
}

// readToPrompt returns the complete lines up to the prompt or the end of the session.
func (s terminal) readToPrompt() []string {
	var output []byte
	buffer := make([]byte, 4096)
	for !bytes.HasSuffix(output, []byte("# ")) && !bytes.HasSuffix(output, []byte("$ ")) {
		size, err := s.stdout.Read(buffer)
		if err != nil {
			break
		}
		output = append(output, buffer[:size]...)
	}
	lines := strings.Split(string(output), "\r\n")
	return lines[:len(lines)-1]
}

// typeLine returns the reply without the echo.
func (s terminal) typeLine(line string) string {
	_, _ = io.WriteString(s.stdin, line+"\r") // The reply is empty after an error.
	lines := s.readToPrompt()
	return strings.Join(lines[min(1, len(lines)):], "\n")
}

func expectEqual(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Errorf("output is %q, expected %q", actual, expected)
	}
}
