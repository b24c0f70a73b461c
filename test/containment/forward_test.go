package containment

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func forwardConnection(t *testing.T, client *ssh.Client, destination string) net.Conn {
	t.Helper()
	conn, err := client.Dial("tcp", destination)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// expectReply sends request, and reads one line.
func expectReply(t *testing.T, output io.Writer, replies *bufio.Reader, request, expectedPrefix string) {
	t.Helper()
	_, err := io.WriteString(output, request)
	testenv.RequireNoError(t, err)
	if line, err := replies.ReadString('\n'); !strings.HasPrefix(line, expectedPrefix) {
		t.Fatalf("%q got %q (error %v), expected %q", request, line, err, expectedPrefix)
	}
}

// expectEachAttemptOnce waits for the last of details, and returns the line of the first.
func (h *harness) expectEachAttemptOnce(t *testing.T, details ...string) (firstLine string) {
	t.Helper()
	var attempts string
	testenv.WaitUntil(t, "the attempts are logged", func() bool {
		attempts = string(h.RunCLI(t, "egress"))
		return strings.Contains(attempts, details[0]) && strings.Contains(attempts, details[len(details)-1])
	})
	for _, detail := range details {
		if count := strings.Count(attempts, detail); count != 1 {
			t.Errorf("%d attempts have %q, expected 1, in:\n%s", count, detail, attempts)
		}
	}
	for line := range strings.Lines(attempts) {
		if strings.Contains(line, details[0]) {
			return line
		}
	}
	return ""
}

func TestForwardingNeedsNoSlotAndSurvivesAHandoff(t *testing.T) {
	for name, options := range map[string]lab.Options{"sandbox": {}, "real sshd": {Real: true}} {
		t.Run(name, func(t *testing.T) { startHarnessWith(t, options).checkForwarding(t) })
	}
}

func (h *harness) checkForwarding(t *testing.T) {
	client := h.logIn(t)
	web := forwardConnection(t, client, "www.example.test:8080")
	expectReply(t, web, bufio.NewReader(web), "GET /before HTTP/1.1\r\nHost: www.example.test:8080\r\n\r\n", "HTTP/1.1 200")
	web.Close()
	mail := forwardConnection(t, client, "192.0.2.80:25")
	replies := bufio.NewReader(mail)
	expectReply(t, mail, replies, "", "220 ")
	expectReply(t, mail, replies, "MAIL FROM:<a@example.test>\r\n", "250 ")
	expectReply(t, mail, replies, "RCPT TO:<before@example.test>\r\n", "250 ")
	var attempt struct{ Decoy string }
	testenv.RequireNoError(t, json.Unmarshal([]byte(h.expectEachAttemptOnce(t, "before@example.test")), &attempt))
	if !strings.HasPrefix(attempt.Decoy, "ssh-") {
		t.Errorf("decoy %q answered, expected an emulator", attempt.Decoy)
	}

	expectOutput(t, client, `perl -e 'print "uid $<"'`, "uid 0")
	expectReply(t, mail, replies, "RCPT TO:<after@example.test>\r\n", "250 ")
	h.expectEachAttemptOnce(t, "before@example.test", "GET http://www.example.test:8080/before", `"A www.example.test"`, "after@example.test")

	// A handshake escalates in the middle of its channel.
	secure := tls.Client(forwardConnection(t, h.logIn(t), "192.0.2.80:443"), &tls.Config{ServerName: "secure.example.test", InsecureSkipVerify: true})
	expectReply(t, secure, bufio.NewReader(secure), "GET /private HTTP/1.1\r\nHost: secure.example.test\r\n\r\n", "HTTP/1.1 200")
	h.expectEachAttemptOnce(t, `"secure.example.test"`, "GET https://secure.example.test/private")
	h.expectNoArrivals(t, "forwarding")
}
