package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

// readThrough returns the text up to the first occurrence of suffix.
func readThrough(reader *bufio.Reader, suffix string) (text string, err error) {
	for piece := ""; err == nil && !strings.HasSuffix(text, suffix); text += piece {
		piece, err = reader.ReadString(suffix[len(suffix)-1])
	}
	return text, err
}

func checkStockTelnetClient(g *target) {
	client := g.startPipedClient(g.newClientCommand("env", "TERM=xterm", testenv.RequireProgram(g.t, "inetutils-telnet"), g.Address.String()))
	enterLine := func(line, prompt string) string {
		g.t.Helper()
		_, writeErr := io.WriteString(client.stdin, line)
		text, err := readThrough(client.stdout, prompt)
		if err := errors.Join(writeErr, err); err != nil {
			g.t.Fatalf("no prompt after %q: %v", text, err)
		}
		return strings.ReplaceAll(escapePattern.ReplaceAllString(text, ""), "\x00", "")
	}
	enterLine("", " login: ")
	enterLine("root\r", "Password: ")
	expectContains(g.t, enterLine("not-the-password\r", " login: "), "\nLogin incorrect\n")
	enterLine("root\r", "Password: ")
	enterLine(g.Password+"\r", "# ")
	listVariables := func() string { return enterLine("echo $TERM/$HUSHLOGIN/$MAIL/$SSH_CLIENT$SSH_TTY.\r", "# ") }
	expectContains(g.t, listVariables(), "\nxterm/FALSE//var/mail/root/.\n")
	enterLine("echo 'seq -s, 1 3' > /tmp/run\r", "# ")
	g.expectSession("cheap", "none")
	expectContains(g.t, enterLine("factor 91; sh /tmp/run\r", "# "), "\n91: 7 13\n1,2,3\n")
	expectContains(g.t, listVariables(), "\nxterm/FALSE//var/mail/root/.\n")
	expectContains(g.t, enterLine("exit\r", "Connection closed by foreign host.\n"), "logout\n")

	sessionID := g.expectSession("full", "committed").ID
	expectContains(g.t, string(g.RunCLI(g.t, "sessions", "list", "--protocol", "telnet", "--password", "not-the-password", "--json")), sessionID)
	shown := string(g.RunCLI(g.t, "sessions", "show", sessionID))
	for _, expected := range []string{"not-the-password", "XTERM", "factor 91; sh /tmp/run", "91: 7 13"} {
		expectContains(g.t, shown, expected)
	}
	expectContains(g.t, string(g.RunCLI(g.t, "export", "asciicast", sessionID)), `91: 7 13\r\n`)
	exported := g.RunCLI(g.t, "export", "cowrie")
	for _, pattern := range []string{`login.failed.*not-the-password`, `login.success`, `command.input.*factor 91; sh`} {
		if !regexp.MustCompile(`"cowrie.` + pattern + `.*"protocol":"telnet".*` + sessionID).Match(exported) {
			g.t.Errorf("the Cowrie export has no match of %s for session %s:\n%s", pattern, sessionID, exported)
		}
	}
}

// dialFromSource connects from the attackers' address with sourceIndex, which has a visit of its own.
func (g *target) dialFromSource(sourceIndex int) (socket net.Conn, err error) {
	attacker, err := g.OpenNamespace(lab.AttackerNamespace)
	if err != nil {
		return nil, err
	}
	defer attacker.Close()
	source := lab.SourcePrefix.Addr()
	for range sourceIndex + 1 {
		source = source.Next()
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Timeout: time.Minute}
	if err := namespace.Run(attacker, func() (err error) {
		socket, err = dialer.Dial("tcp", netip.AddrPortFrom(g.Address, g.Port).String())
		return err
	}); err != nil {
		return nil, err
	}
	return socket, socket.SetDeadline(time.Now().Add(2 * time.Minute))
}

// checkPipeliningBots sends a whole session, with its trigger, in one segment.
func checkPipeliningBots(g *target) {
	for index, ending := range []string{"\r\n", "\r\x00", "\n"} {
		socket, err := g.dialFromSource(index)
		testenv.RequireNoError(g.t, err)
		defer socket.Close()
		_, writeErr := io.WriteString(socket, strings.Join([]string{g.User, g.Password, "echo $((6*7)) > /tmp/n", "factor $(cat /tmp/n)", "exit", ""}, ending))
		output, err := io.ReadAll(socket)
		testenv.RequireNoError(g.t, errors.Join(writeErr, err))
		expectContains(g.t, string(output), "42: 2 3 7\r\n")
	}
}

// checkConcurrentTelnetHandoffs sends the triggers once all sessions have seen the time and their PID.
func checkConcurrentTelnetHandoffs(g *target) {
	const sessionCount = 100
	type session struct {
		net.Conn
		reader *bufio.Reader
		pid    string
	}
	enterLine := func(s *session, line string) (output string, err error) {
		_, writeErr := io.WriteString(s, line+"\r\n")
		text, err := readThrough(s.reader, ":~# ")
		if lines := strings.Split(text, "\r\n"); len(lines) > 2 {
			output = lines[len(lines)-2]
		}
		return output, errors.Join(writeErr, err)
	}
	sessions := make([]session, sessionCount)
	runAll := func(run func(index int, s *session) error) {
		var group errgroup.Group
		for index := range sessions {
			group.Go(func() error { return run(index, &sessions[index]) })
		}
		testenv.RequireNoError(g.t, group.Wait())
	}
	runAll(func(index int, s *session) (err error) {
		if s.Conn, err = g.dialFromSource(index); err != nil {
			return err
		}
		g.t.Cleanup(func() { s.Close() })
		s.reader = bufio.NewReader(s)
		for _, line := range []string{g.User + "\r\n" + g.Password, "date", "echo $$"} {
			if s.pid, err = enterLine(s, line); err != nil {
				return fmt.Errorf("session %d, line %q: %w", index, line, err)
			}
		}
		return nil
	})
	runAll(func(index int, s *session) error {
		if output, err := enterLine(s, "echo $$ $(factor 91)"); output != s.pid+" 91: 7 13" {
			return fmt.Errorf("session %d with PID %q printed %q: %w", index, s.pid, output, err)
		}
		return nil
	})
	handoffPattern := regexp.MustCompile(`"handoff":"committed".*"target":"` + regexp.QuoteMeta(g.Address.String()) + ":")
	testenv.WaitUntil(g.t, "all handoffs are listed", func() bool {
		return len(handoffPattern.FindAll(g.RunCLI(g.t, "sessions", "list", "--json", "--limit", "1000"), -1)) == sessionCount
	})
}

func checkTelnetEnvironmentSurvives(g *target) {
	client := g.startPipedClient(protocolCases["telnet"].newCommand(g))
	readLine := func(command string) string {
		client.sendLine(command)
		line, err := client.stdout.ReadString('\n')
		testenv.RequireNoError(g.t, err)
		return line
	}
	const listVariables = "echo $REMOTEHOST/$SSH_CONNECTION/$SSH_TTY"
	before := readLine(listVariables)
	g.expectSession("cheap", "none")
	expectEqual(g.t, readLine("touch /tmp/a; chmod +x /tmp/a; factor 91"), "91: 7 13\n")
	expectEqual(g.t, readLine(listVariables), before)
}
