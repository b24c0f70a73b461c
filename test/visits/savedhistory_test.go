package visits

import (
	"bufio"
	"io"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

const upKey = "\x1b[A"

// typeLines sends each line at a prompt of a new terminal. Unless lastKeys is empty, they must end the shell.
func (m *multiplexer) typeLines(lastKeys string, lines ...string) {
	m.t.Helper()
	session, err := m.client.NewSession()
	testenv.RequireNoError(m.t, err)
	terminal := newTerminalChannel(m.t, session)
	const promptStart = "\x1b[?2004h"
	terminal.exchangeText("", promptStart)
	for _, line := range lines {
		terminal.exchangeText(line+"\r", promptStart)
	}
	if lastKeys != "" {
		_, _ = io.WriteString(terminal.stdin, lastKeys)
		_, _ = io.Copy(io.Discard, terminal.output)
	}
}

func newTerminalChannel(t testing.TB, session *ssh.Session) *channel {
	stdin, err := session.StdinPipe()
	testenv.RequireNoError(t, err)
	stdout, err := session.StdoutPipe()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, session.RequestPty("xterm", 24, 200, nil))
	testenv.RequireNoError(t, session.Shell())
	return &channel{t: t, stdin: stdin, output: bufio.NewReader(stdout)}
}

// runTerminalLogin is typeLines on a connection of its own, which must be the lab's only one.
func (v visitor) runTerminalLogin(lastKeys string, lines ...string) {
	connection := v.openMultiplexer()
	connection.typeLines(lastKeys, lines...)
	connection.client.Close()
	v.waitForGauge("proxy-1", "sessions_active", 0)
	v.waitForGauge("proxy-2", "sessions_active", 0)
}

func startHistoryLab(t *testing.T, options lab.Options) visitor {
	options.AgentCount, options.FullCount, options.CheapCounts = 1, 1, map[string]int{"ssh": 3}
	return startCluster(t, options).newVisitor(t, "ssh")
}

func TestEmulatorSavesTheHistoryThatBashSaves(t *testing.T) {
	t.Parallel()
	v := startHistoryLab(t, lab.Options{})
	for name, keys := range map[string][]string{ // The first element is lastKeys.
		"exit":           {"exit\r", "uname -a"},
		"end of file":    {"\x04", "id", "id", "", " pwd", " ", "# note"},
		"edited lines":   {"logout\r", "echo ab\x7fc", upKey + "d"},
		"no line":        {"\x04"},
		"unset HISTFILE": {"exit\r", "id", "unset HISTFILE", "id"},
		"null HISTFILE":  {"exit\r", "id", "export HISTFILE=/dev/null"},
		"SIGKILL":        {"kill -9 $$\r", "id"},
	} {
		t.Run(name, func(t *testing.T) {
			const query = "cat -A .bash_history 2>&1; stat -c '%a %U %s' .bash_history 2>&1; echo end"
			v.t, v.source = t, v.source.Next()
			reference := v.openMultiplexer()
			expectEqual(t, reference.runCommand(trigger), triggerReply)
			reference.typeLines(keys[0], keys[1:]...)
			expected := reference.runCommand(query)
			reference.client.Close()
			v.source = v.source.Next()
			v.runTerminalLogin(keys[0], keys[1:]...)
			v.expectOnce(query, expected)
		})
	}
}

func TestSavedHistoryNeedsNoSlotAndSurvivesAHandoff(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t) // for a second user id
	for name, options := range map[string]lab.Options{"sandbox": {}, "OpenSSH": {Real: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := startHistoryLab(t, options)
			for index, user := range []string{"root", "admin"} {
				v := v.withSource(index).withLogin(user, v.Password)
				v.runTerminalLogin("", "echo first")
				v.runTerminalLogin("exit\r", upKey+" again")
				const history = "echo first\necho first again\nexit"
				connection := v.openMultiplexer()
				expectEqual(t, connection.runCommand("cat .bash_history"), history)
				listing := connection.runCommand("ls -l .bash_history")
				connection.typeLines("\x04", upKey+upKey, "ls -la")
				expectEqual(t, strconv.Itoa(v.countCommits("handoff")), strconv.Itoa(index))
				expectEqual(t, connection.runCommand(trigger), triggerReply)
				expectContains(t, listing, "-rw------- 1 "+user+" "+user+" 33 ")
				expectEqual(t, strconv.Itoa(v.countCommits("handoff")), strconv.Itoa(index+1))
				expectEqual(t, connection.runCommand("cat .bash_history; rm .bash_history"), history+"\necho first again\nls -la")
				connection.client.Close()
				v.expectOnce("test -e .bash_history; echo $?", "1")
			}
		})
	}
}

func TestNextLoginHasTheWriteOfALineFromSavedHistory(t *testing.T) {
	t.Parallel()
	v := startHistoryLab(t, lab.Options{Rules: []byte("{version: 1, escalate_unsupported: false}")})
	for _, keys := range []string{" > /tmp/notes", " > /tmp/no\ttes"} {
		v.source = v.source.Next()
		v.runTerminalLogin("\x04", "echo first")
		v.runTerminalLogin("\x04", upKey+keys)
		v.expectOnce("cat /tmp/notes", "first")
	}
	v.source = v.source.Next()
	v.runTerminalLogin("\x04", "echo first")
	connection := v.openMultiplexer()
	connection.runCommand("rm .bash_history")
	connection.typeLines("\x04", upKey+" > /tmp/notes")
	expected := connection.runCommand("cat /tmp/notes")
	connection.client.Close()
	v.expectOnce("cat /tmp/notes", expected)

	v.source = v.source.Next()
	v.runTerminalLogin("\x04", "\x1b[200~echo 'a\tb'\x1b[201~")
	connection = v.openMultiplexer()
	connection.typeLines("\x04", "id")
	connection.typeLines("\x04", upKey+upKey+" > /tmp/notes")
	expectEqual(t, connection.runCommand("cat /tmp/notes"), "a\tb")
	connection.client.Close()
	v.expectOnce("cat /tmp/notes", "a\tb")
}

func TestHandoffFollowsARecallFromARemovedHistoryFile(t *testing.T) {
	t.Parallel()
	v := startHistoryLab(t, lab.Options{})
	v.runTerminalLogin("exit\r", "HISTSIZE=100", "for i in 1", "do echo $i", "done")
	connection := v.openMultiplexer()
	expectEqual(t, connection.runCommand("cat .bash_history; rm .bash_history"), "HISTSIZE=100\nfor i in 1; do echo $i; done\nexit")
	connection.typeLines("exit\r", upKey+"echo new > /tmp/notes")
	expectEqual(t, strconv.Itoa(v.countCommits("handoff")), "0")
	expectEqual(t, connection.runCommand(trigger), triggerReply)
	expectEqual(t, connection.runCommand("cat /tmp/notes .bash_history"), "new\necho new > /tmp/notes\nexit")
}

func TestLogHasTheLineThatASlotRan(t *testing.T) {
	t.Parallel()
	v := startHistoryLab(t, lab.Options{})
	connection := v.openMultiplexer()
	connection.typeLines("exit\r", "echo from-file")
	expectEqual(t, connection.runCommand(trigger), triggerReply)
	longLine := "echo " + strings.Repeat("long ", 50) + "end"
	connection.typeLines("", upKey+upKey+" again", "HISTCONTROL=ignoreboth", longLine, "echo second", "echo second", upKey+upKey, "echo /etc/os-rel\t", "echo last")
	_, transcript := v.waitForTranscript("> echo last")
	const prefix = "the shell ran that line as: "
	expectCounts(t, transcript, map[string]int{prefix + "echo from-file again": 1, prefix + longLine: 1, prefix + "echo /etc/os-release": 1, prefix: 3})
	commands := string(v.RunCLI(t, "sessions", "top", "command"))
	expectCounts(t, commands, map[string]int{"echo from-file again": 1, "echo /etc/os-rel": 1, "echo /etc/os-release": 1})
}
