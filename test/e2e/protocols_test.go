package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func (g *target) runClient(stdin, program string, arguments ...string) string {
	g.t.Helper()
	return g.run(g.newClientCommand(program, arguments...), strings.NewReader(stdin))
}

func expectContains(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Fatalf("output lacks %q:\n%s", expected, actual)
	}
}

func TestSMTPClients(t *testing.T) {
	t.Parallel()
	runWithEachServer(t, lab.Options{CheapCounts: map[string]int{"smtp": 5}}, func(t *testing.T, c *cluster) {
		for _, option := range []string{"--pipeline", "--tls"} {
			t.Run("swaks "+option, func(t *testing.T) {
				g := c.takeTarget(t, "smtp")
				expectContains(t, g.runClient("", "swaks", option, "--server", g.Address.String(), "--helo", "client.example.test",
					"--from", "a@example.test", "--to", "postmaster@example.test,b@relay.example.test"), "250 2.0.0 Ok: queued as")
				g.expectSession("full", "committed")
			})
		}
		t.Run("smtplib before", func(t *testing.T) { checkMail(c.takeTarget(t, "smtp"), "postmaster@example.test", "cheap", "none") })
		t.Run("smtplib after", func(t *testing.T) { checkMail(c.takeTarget(t, "smtp"), "b@relay.example.test", "full", "committed") })
		t.Run("openssl", func(t *testing.T) {
			g := c.takeTarget(t, "smtp")
			expectContains(t, g.runClient("EHLO client.example.test\nquit\n", "openssl", "s_client", "-quiet", "-crlf",
				"-starttls", "smtp", "-connect", g.Address.String()+":25"), "250-PIPELINING")
		})
	})
}

func checkMail(g *target, firstRecipient, tier, handoff string) {
	lines := []string{"Subject: Mixed Case", ""}
	for range 400 {
		lines = append(lines, rand.Text()+strings.ToLower(rand.Text()))
	}
	body := strings.Join(lines, "\r\n") + "\r\n"
	g.runClient(body, "/usr/bin/python3", "testdata/smtp_cases.py", g.Address.String(), firstRecipient)
	expectContains(g.t, g.readLoggedInput(g.expectSession(tier, handoff).ID), body)
}

func checkCheapMbpoll(g *target) {
	g.runClient("", "mbpoll", "-1", "-o", "10", "-r", "1", g.Address.String(), "11")
	g.expectSession("cheap", "none")
	expectContains(g.t, g.runClient("", "mbpoll", "-1", "-o", "10", "-r", "1", g.Address.String()), "[1]: \t11")
}

func checkEscalatingMbpoll(g *target) {
	g.runClient("", "mbpoll", "-1", "-o", "10", "-r", "2", g.Address.String(), "22", "33")
	g.expectSession("full", "committed")
	expectContains(g.t, g.runClient("", "mbpoll", "-1", "-o", "10", "-r", "2", "-c", "2", g.Address.String()), "[2]: \t22\n[3]: \t33")
}

func checkNodeS7(g *target) {
	expectEqual(g.t, g.runClient("", "node", "testdata/s7_client.js", g.Address.String(), fmt.Sprint(g.Port)), `{"DB1,INT0":1234,"DB1,INT2":32343}`)
	g.expectSession("full", "committed")
}

// checkPipelinedModbus sends a write, the trigger and a read in one segment,
// between two device identifications, and then half-closes.
func checkPipelinedModbus(g *target) {
	testenv.RequireRoot(g.t)
	socket, err := g.Dial(netip.AddrPortFrom(g.Address, g.Port))
	if err != nil {
		g.t.Fatal(err)
	}
	defer socket.Close()
	identifications := []string{"\x00\x2b\x0e\x01\x00", "\x01\x2b\x0e\x01\x00", "\xff\x2b\x0e\x01\x00"}
	requests := slices.Concat(identifications,
		[]string{"\x01\x06\x00\x00\x12\x34", "\x01\x10\x00\x01\x00\x01\x02\x56\x78", "\x01\x03\x00\x00\x00\x02"}, identifications)
	var stream []byte
	for index, request := range requests {
		stream = append(append(stream, 0, byte(index), 0, 0, 0, byte(len(request))), request...)
	}
	_, err = socket.Write(stream)
	if err := errors.Join(err, socket.(*net.TCPConn).CloseWrite(), socket.SetDeadline(time.Now().Add(time.Minute))); err != nil {
		g.t.Fatal(err)
	}
	var replies []string
	for index, request := range requests {
		header := make([]byte, 7)
		if _, err := io.ReadFull(socket, header); err != nil || header[1] != byte(index) || header[6] != request[0] {
			g.t.Fatalf("reply %d has header %x and error %v", index, header, err)
		}
		reply := make([]byte, header[5]-1)
		if _, err := io.ReadFull(socket, reply); err != nil || reply[0] != request[1] {
			g.t.Fatalf("reply %d is %x with error %v", index, reply, err)
		}
		replies = append(replies, string(reply))
	}
	expectEqual(g.t, replies[5], "\x03\x04\x12\x34\x56\x78")
	expectEqual(g.t, strings.Join(replies[6:], ""), strings.Join(replies[:3], ""))
	g.expectSession("full", "committed")
}
