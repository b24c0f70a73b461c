package faults_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// lineCount gives more output than a client's receive buffer takes, and less than the proxy's send buffer.
const lineCount = 12000

// terminal is a Telnet client with a small receive buffer.
type terminal struct {
	*net.TCPConn
	reader *bufio.Reader
}

func (l terminal) readUntil(suffix string) (text string, _ error) {
	var received strings.Builder
	for !strings.HasSuffix(received.String(), suffix) {
		next, err := l.reader.ReadByte()
		if err != nil {
			return received.String(), fmt.Errorf("after %d bytes without %q: %w", received.Len(), suffix, err)
		}
		// As with telnetd, a NUL follows a CR that ends a read from the terminal. A client does not display it.
		if next != 0 || !strings.HasSuffix(received.String(), "\r") {
			received.WriteByte(next)
		}
	}
	return received.String(), nil
}

// startUnreadOutput returns a session of proxy-1 whose client has closed its window on the output of command.
func (c *cluster) startUnreadOutput(command string) terminal {
	c.runScript(lab.AttackerNamespace, "echo 4096 16384 16384 >/proc/sys/net/ipv4/tcp_rmem")
	c.runScript("proxy-1", "echo 4096 1048576 4194304 >/proc/sys/net/ipv4/tcp_wmem")
	c.RunCLI(c.t, "drain", "proxy-2", "--wait")
	conn, err := c.dialService(replyTimeout)
	testenv.RequireNoError(c.t, err)
	c.RunCLI(c.t, "drain", "proxy-2", "--undo")
	l := terminal{conn.(*net.TCPConn), bufio.NewReader(conn)}
	testenv.RequireNoError(c.t, l.SetDeadline(time.Now().Add(replyTimeout)))
	for _, step := range [][2]string{{"login: ", c.service.User}, {"assword: ", c.service.Password}, {"# ", "echo trigger"}, {"# ", command}} {
		_, readErr := l.readUntil(step[0])
		_, err := io.WriteString(l, step[1]+"\r")
		testenv.RequireNoError(c.t, errors.Join(readErr, err))
	}
	testenv.WaitUntil(c.t, "the last line is durable", func() bool { return strings.Contains(c.findSession(conn).output, fmt.Sprint("\n", lineCount, "\r")) })
	c.waitForSocket("proxy-1", `backoff:.*notsent:`)
	return l
}

func (c *cluster) waitForSocket(proxyName, pattern string) {
	testenv.WaitUntil(c.t, "a socket of "+proxyName+" matches "+pattern, func() bool {
		return regexp.MustCompile(pattern).MatchString(c.runScript(proxyName, "ss --tcp --info --numeric src 100.64.0.0/16"))
	})
}

func (l terminal) requireLines(t *testing.T) {
	t.Helper()
	var expected strings.Builder
	for number := range lineCount {
		fmt.Fprint(&expected, number+1, "\r\n")
	}
	output, err := l.readUntil(fmt.Sprint("\n", lineCount, "\r\n"))
	if err != nil || !strings.HasSuffix(output, expected.String()) {
		t.Fatalf("the output has %d bytes and the error %v, expected %d bytes of lines", len(output), err, expected.Len())
	}
}

func TestLastReplySurvivesItsProxy(t *testing.T) {
	t.Parallel()
	for name, endProxy := range map[string]func(*cluster){
		"kill": func(c *cluster) { testenv.RequireNoError(c.t, c.Kill("proxy-1")) },
		"stop": (*cluster).stopFirstProxy,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "telnet", lab.Options{})
			l := c.startUnreadOutput(fmt.Sprint("seq ", lineCount, "; exit"))
			testenv.WaitUntil(t, "the shell has ended", func() bool { return strings.Contains(c.findSession(l).output, "logout") })
			endProxy(c)
			testenv.WaitUntil(t, "proxy-2 has the session", func() bool { return c.readProxyGauge("proxy-2", "sessions_active") == 1 })
			l.requireLines(t)
			if _, err := io.Copy(io.Discard, l.reader); err != nil {
				t.Errorf("the session ends with %v, expected a FIN", err)
			}
		})
	}
}

// The client reads again when the restored socket's next retransmission is at least 6 s away.
func TestMovedSessionContinuesWhenItsWindowOpens(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "telnet", lab.Options{})
	l := c.startUnreadOutput(fmt.Sprint("seq ", lineCount))
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	c.waitForSocket("proxy-2", `rto:([6-9]\d{3}|\d{5}) `)
	testenv.RequireNoError(t, l.SetDeadline(time.Now().Add(4*time.Second)))
	l.requireLines(t)
}
