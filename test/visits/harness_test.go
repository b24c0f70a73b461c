// Package visits tests visits, logins and fairness on a running lab with stock clients.
package visits

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

const (
	clientTimeout = 3 * time.Minute
	// trigger has no effect other than a handoff.
	trigger, triggerReply = "factor 91", "91: 7 13"
)

// cluster is a lab whose public addresses are each used by one test.
type cluster struct {
	*labtest.Lab
	mutex  sync.Mutex
	unused []lab.Service
}

// startCluster uses the shipped return_ttl and rules, with a hold timeout of a
// minute, so that no outcome depends on the speed of the machine.
func startCluster(t testing.TB, options lab.Options) *cluster {
	t.Helper()
	options.ReturnTTL = 10 * time.Minute
	if options.Rules == nil {
		options.Rules = rules.DefaultFile
	}
	options.Rules = regexp.MustCompile(`hold_timeout_ms: \d+`).ReplaceAll(options.Rules, []byte("hold_timeout_ms: 60000"))
	const injection = "version: 1\ninject: [{name: digit, role: full, match: irreproducible, find: irreproducible-42, replace: irreproducible-43}]\n"
	options.StandIn.InjectFile = filepath.Join(t.TempDir(), "inject.yaml")
	testenv.RequireNoError(t, os.WriteFile(options.StandIn.InjectFile, []byte(injection), 0o644))
	running := labtest.Start(t, options)
	status, err := running.Status()
	testenv.RequireNoError(t, err)
	return &cluster{Lab: running, unused: status.Services}
}

func startDetachedLab(t *testing.T, binary, directory string, arguments ...string) *cluster {
	if output, err := exec.Command(binary, slices.Concat([]string{"lab"}, arguments, []string{"--dir", directory, "--detach"})...).CombinedOutput(); err != nil {
		t.Fatalf("%s lab %q: %v\n%s", binary, arguments, err, output)
	}
	opened, err := lab.Open(directory)
	testenv.RequireNoError(t, err)
	status, err := opened.Status()
	testenv.RequireNoError(t, err)
	return &cluster{Lab: labtest.Adopt(t, opened, binary), unused: status.Services}
}

// visitor is one source at one public address.
type visitor struct {
	*cluster
	lab.Service
	t      testing.TB
	source netip.Addr
}

func (c *cluster) newVisitor(t testing.TB, protocol string) visitor {
	t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.unused, func(s lab.Service) bool { return s.Protocol == protocol })
	if index < 0 {
		t.Fatalf("the lab has no unused %s service", protocol)
	}
	service := c.unused[index]
	c.unused = slices.Delete(c.unused, index, index+1)
	return visitor{cluster: c, Service: service, t: t, source: lab.SourcePrefix.Addr().Next()}
}

// withSource applies to SSH clients and to dial. Index 0 is the default source.
func (v visitor) withSource(index int) visitor {
	v.source = lab.SourcePrefix.Addr()
	for range index + 1 {
		v.source = v.source.Next()
	}
	return v
}

func (v visitor) withLogin(user, password string) visitor {
	v.User, v.Password = user, password
	return v
}

// newCommand returns a command that ends after clientTimeout at the latest.
func (v visitor) newCommand(program string, arguments ...string) *exec.Cmd {
	prefix := []string{"timeout", fmt.Sprint(clientTimeout.Seconds()), testenv.RequireProgram(v.t, program)}
	return v.Command(lab.AttackerNamespace, append(prefix, arguments...)...)
}

func (v visitor) listSSHOptions() []string {
	return []string{
		"-F/dev/null", "-oHostName=" + v.Address.String(), "-oUser=" + v.User, "-oBindAddress=" + v.source.String(), "-oLogLevel=ERROR",
		"-oStrictHostKeyChecking=accept-new", "-oUserKnownHostsFile=/dev/null", "-oKexAlgorithms=curve25519-sha256",
	}
}

// newSSHCommand runs ssh, scp or sftp, for which the host "target" logs in with a password.
func (v visitor) newSSHCommand(program string, arguments ...string) *exec.Cmd {
	return v.newCommand("sshpass", slices.Concat([]string{"-p", v.Password, program, "-oPubkeyAuthentication=no", "-oNumberOfPasswordPrompts=1"}, v.listSSHOptions(), arguments)...)
}

// newClientCommand returns the stock client that reads commands from stdin.
func (v visitor) newClientCommand() *exec.Cmd {
	switch v.Protocol {
	case "mysql":
		return v.newCommand("mariadb", "--no-defaults", "--batch", "--unbuffered", "--force", "--skip-column-names", "--skip-reconnect",
			"-h"+v.Address.String(), "-u"+v.User, "-p"+v.Password, v.Database)
	case "postgres":
		return v.newCommand("psql", "-XqAt", fmt.Sprintf("postgres://%s:%s@%s/%s", v.User, v.Password, v.Address, v.Database))
	default:
		return v.newSSHCommand("ssh", "-T", "target", "bash")
	}
}

// runCommand returns the trimmed stdout and stderr, or the error if both are empty.
func runCommand(command *exec.Cmd, stdin string) string {
	command.Stdin = strings.NewReader(stdin)
	output, err := command.CombinedOutput()
	if err != nil {
		return cmp.Or(strings.TrimSpace(string(output)), err.Error())
	}
	return strings.TrimSpace(string(output))
}

// runOnce runs line in a connection of its own.
func (v visitor) runOnce(line string) string {
	if v.Protocol == "ssh" {
		return runCommand(v.newSSHCommand("ssh", "target", line), "")
	}
	return runCommand(v.newClientCommand(), line+";\n")
}

func (v visitor) expectOnce(line, expected string) {
	v.t.Helper()
	expectEqual(v.t, v.runOnce(line), expected)
}

func (v visitor) writeLocalFile(content string) (path string) {
	path = filepath.Join(v.t.TempDir(), "upload")
	testenv.RequireNoError(v.t, os.WriteFile(path, []byte(content+"\n"), 0o644))
	return path
}

func (v visitor) uploadWithSCP(content, path string) {
	v.t.Helper()
	expectEqual(v.t, runCommand(v.newSSHCommand("scp", "-O", v.writeLocalFile(content), "target:"+path), ""), "")
}

func (v visitor) uploadWithSFTP(content, path string) {
	v.t.Helper()
	expectEqual(v.t, runCommand(v.newSSHCommand("sftp", "-oBatchMode=no", "-b-", "target"), "@put "+v.writeLocalFile(content)+" "+path+"\n"), "")
}

// client is a connection that stays open.
type client struct {
	visitor
	stdin  io.WriteCloser
	output *bufio.Reader
}

func (v visitor) openClient() *client {
	command := v.newClientCommand()
	reader, writer, err := os.Pipe()
	testenv.RequireNoError(v.t, err)
	defer writer.Close()
	command.Stdout, command.Stderr = writer, writer
	stdin, err := command.StdinPipe()
	testenv.RequireNoError(v.t, err)
	testenv.RequireNoError(v.t, command.Start())
	v.t.Cleanup(func() {
		stdin.Close()
		_ = command.Process.Signal(os.Interrupt) // It may have exited.
		_ = command.Wait()
		reader.Close()
	})
	return &client{visitor: v, stdin: stdin, output: bufio.NewReader(reader)}
}

// runLine returns the first line of the reply, which is empty after a close.
func (c *client) runLine(line string) string {
	_, _ = io.WriteString(c.stdin, line+";\n")
	reply, _ := c.output.ReadString('\n')
	return strings.TrimSpace(reply)
}

func (c *client) expectLine(line, expected string) {
	c.t.Helper()
	expectEqual(c.t, c.runLine(line), expected)
}

func (c *client) logOut() {
	c.stdin.Close()
	_, _ = io.Copy(io.Discard, c.output)
}

func expectEqual(t testing.TB, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Fatalf("output is %q, expected %q", actual, expected)
	}
}

func expectContains(t testing.TB, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Fatalf("output is %q, expected it to contain %q", actual, expected)
	}
}

// runInParallel returns the number of times that run gave each result.
func runInParallel(count int, run func(index int) string) map[string]int {
	var mutex sync.Mutex
	var group sync.WaitGroup
	resultCounts := map[string]int{}
	for index := range count {
		group.Go(func() {
			result := run(index)
			mutex.Lock()
			defer mutex.Unlock()
			resultCounts[result]++
		})
	}
	group.Wait()
	return resultCounts
}

func expectInParallel(t testing.TB, count int, expected string, run func(index int) string) {
	t.Helper()
	if resultCounts := runInParallel(count, run); resultCounts[expected] != count {
		t.Fatalf("the results are %v, expected %q %d times", resultCounts, expected, count)
	}
}
