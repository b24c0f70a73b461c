package attacker

import (
	"crypto/ed25519"
	"io"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

const terminalWorkload = `
version: 1
duration_s: 3600
sessions: [[0, 1]]
escalations: {percent_per_min: [[0, 100]]}
timeout_ms: 60000
decoys: {cheap: {ssh: 1}}
scripts:
  terminal:
    protocol: ssh
    weights: {escalating: 1}
    steps:
      - {login: valid}
      - {shell: id}
      - {shell: pwd, escalate: true, think_ms: 300}
`

// serveKilledShell accepts one SSH connection, whose shell is killed after its first line.
func serveKilledShell(t *testing.T) netip.AddrPort {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	hostKey, err := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	testenv.RequireNoError(t, err)
	settings := &ssh.ServerConfig{PasswordCallback: func(ssh.ConnMetadata, []byte) (*ssh.Permissions, error) { return &ssh.Permissions{}, nil }}
	settings.AddHostKey(hostKey)
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		_, channels, _, _ := ssh.NewServerConn(conn, settings)
		for opened := range channels {
			channel, requests, _ := opened.Accept()
			for range 2 { // pty-req and shell
				_ = (<-requests).Reply(true, nil)
			}
			_, _ = io.WriteString(channel, "# ")
			_, _ = io.CopyN(channel, channel, int64(len("id\r")))
			_, _ = io.WriteString(channel, "\nroot\r\n# ")
			channel.Close()
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

func TestWriteToClosedTerminalIsAReset(t *testing.T) {
	_, record := runFirstSession(t, terminalWorkload, workload.SSH, serveKilledShell(t))
	if record.Failure == nil || record.Failure.Cause != history.CauseReset {
		t.Errorf("the failure is %+v, expected the cause %q", record.Failure, history.CauseReset)
	}
}
