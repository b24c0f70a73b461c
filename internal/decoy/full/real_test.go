package full

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/smtp"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
)

func startRealMachine(t *testing.T, name string, adapter protocol.Adapter) *Machine {
	t.Helper()
	requireHostRoot(t)
	return startMachine(t, Options{Real: true, Protocols: []string{name}, Adapters: map[string]protocol.Adapter{name: adapter}})
}

func TestRealOpenSSHAgreesWithTheGuest(t *testing.T) {
	openSSH, guest := startRealMachine(t, "ssh", adapters.New(nil)["ssh"]), startMachine(t, Options{})
	for _, user := range []string{"root", "admin"} {
		reference, client := logIn(t, openSSH, user), logIn(t, guest, user)
		for _, command := range []string{
			"echo $$", "env", "id", "echo $0 $-; umask; pwd", "uname -a", "grep btime /proc/stat", "tail -n 1 /etc/passwd",
			"stat -Lc %F /proc/self/fd/[012]", "grep -E 'Sig(Blk|Ign)|Cap' /proc/self/status", "absent-command", "ps aux | head -n 5",
			"echo $$ $RANDOM; true & echo $!", "mktemp",
		} {
			client.expectOutput(command, reference.runCommand(command))
		}
		expected := reference.startTerminal() + reference.typeLine("echo $$; env; stty -a; who | awk '{print $1, $2, $NF}'")
		if actual := client.startTerminal() + client.typeLine("echo $$; env; stty -a; who | awk '{print $1, $2, $NF}'"); actual != expected {
			t.Errorf("terminal of %s shows %q, and under OpenSSH %q", user, actual, expected)
		}
		if actual, expected := logIn(t, guest, user).startTerminal(), logIn(t, openSSH, user).startTerminal(); actual != expected {
			t.Errorf("login of %s shows %q, and under OpenSSH %q", user, actual, expected)
		}
		reference.uploadFile("/tmp/upload", "content")
		reference.expectOutput("cat /tmp/upload; pgrep -cf 'sshd -[D]'", "content1\n")
	}
}

// socketAdapter hands the server's socket to the test.
type socketAdapter struct {
	protocol.Adapter
	conn net.Conn
}

func (a *socketAdapter) Connect(_ context.Context, conn net.Conn, _ protocol.Server) (protocol.Conn, error) {
	a.conn = conn
	return nil, nil
}

func TestRealPostfixAcceptsOnlyItsRelayDomain(t *testing.T) {
	adapter, binding := &socketAdapter{}, newBinding("smtp", "")
	_, err := acquireSlot(t, startRealMachine(t, "smtp", adapter), binding).Open(t.Context(), binding)
	testenv.RequireNoError(t, err)
	defer adapter.conn.Close()
	client, err := smtp.NewClient(adapter.conn, "web-07")
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, client.StartTLS(&tls.Config{InsecureSkipVerify: true}))
	testenv.RequireNoError(t, client.Mail("sender@example.test"))
	if err := client.Rcpt("someone@other.test"); err == nil {
		t.Error("Postfix relays for other.test")
	}
	for _, recipient := range []string{"root@web-07", "someone@relay.example.test"} {
		testenv.RequireNoError(t, client.Rcpt(recipient))
	}
	body, err := client.Data()
	testenv.RequireNoError(t, err)
	_, err = io.WriteString(body, "Subject: test\r\n\r\nbody\r\n")
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, body.Close())
	if err = client.Auth(smtp.PlainAuth("", "test", "invalid", "web-07")); err == nil {
		t.Fatal("Postfix accepted a login")
	}
	expectMatch(t, err.Error(), "^535 .*authentication failure")
}
