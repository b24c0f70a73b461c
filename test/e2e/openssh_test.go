package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// newSSHCommand returns a command that runs program (ssh, scp or sftp), for
// which the host name "target" logs in with the lab's password.
func (g *target) newSSHCommand(program string, arguments ...string) *exec.Cmd {
	testenv.RequireProgram(g.t, "sshpass")
	configPath := filepath.Join(g.t.TempDir(), "config")
	const config = "HostName %s\nUser %s\nLogLevel ERROR\nStrictHostKeyChecking accept-new\nUserKnownHostsFile /dev/null\nPubkeyAuthentication no\n"
	if err := os.WriteFile(configPath, fmt.Appendf(nil, config, g.Address, g.User), 0o600); err != nil {
		g.t.Fatal(err)
	}
	prefix := []string{"env", "TERM=xterm", "sshpass", "-p", g.Password, program, "-F", configPath}
	return g.Command(lab.AttackerNamespace, slices.Concat(prefix, arguments)...)
}

// runCommand runs one command line in a session and returns its trimmed output.
type runCommand func(line string) string

// openMaster logs in and returns the option that shares the connection.
func (g *target) openMaster(options ...string) string {
	directory, err := os.MkdirTemp("", "ssh") // short enough for a socket path
	if err != nil {
		g.t.Fatal(err)
	}
	g.t.Cleanup(func() { os.RemoveAll(directory) })
	socket := filepath.Join(directory, "master")
	g.startCommand(g.newSSHCommand("ssh", append(options, "-MN", "-S", socket, "target")...))
	testenv.WaitUntil(g.t, "ssh has logged in", func() bool {
		_, err := os.Stat(socket)
		return err == nil
	})
	return "-oControlPath=" + socket
}

func (g *target) shareMaster(masterOption string) runCommand {
	return func(line string) string {
		g.t.Helper()
		return g.run(g.newSSHCommand("ssh", masterOption, "target", line), nil)
	}
}

// openExecSession runs each command in a new channel of one connection.
func (g *target) openExecSession() runCommand { return g.shareMaster(g.openMaster()) }

var (
	promptPattern = regexp.MustCompile(`\x1b\[\?2004h.*[#$] $`)
	escapePattern = regexp.MustCompile(`\x1b\[[?0-9;]*[a-zA-Z]|\r`)
)

// openTerminalSession types each command into one pty.
func (g *target) openTerminalSession() runCommand {
	command := g.newSSHCommand("ssh", "-tt", "target")
	stdin, err := command.StdinPipe()
	if err != nil {
		g.t.Fatal(err)
	}
	stdout, err := command.StdoutPipe()
	if err != nil {
		g.t.Fatal(err)
	}
	g.startCommand(command)
	reader := bufio.NewReader(stdout)
	readUntilPrompt := func() string {
		g.t.Helper()
		text := ""
		for !promptPattern.MatchString(text) {
			word, err := reader.ReadString(' ')
			if text += word; err != nil {
				g.t.Fatalf("no prompt after %q: %v", text, err)
			}
		}
		return escapePattern.ReplaceAllString(promptPattern.ReplaceAllString(text, ""), "")
	}
	readUntilPrompt()
	return func(line string) string {
		g.t.Helper()
		if _, err := io.WriteString(stdin, line+"\r"); err != nil {
			g.t.Fatal(err)
		}
		_, output, _ := strings.Cut(readUntilPrompt(), "\n")
		return strings.TrimSpace(output)
	}
}
