package attacker

import (
	"io"
	"net"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/workload"
)

func TestTelnetClientNegotiatesLogsInAndDecodesReplies(t *testing.T) {
	source := strings.NewReplacer("ssh", "telnet", "{login: valid}", "{login: invalid}\n      - {login: valid}", "{shell: id}", `{shell: id, expect: '\Aa\rb\z'}`).Replace(terminalWorkload)
	// Each pair is what the server sends, and how the client's answer ends. The test's account has no name or password.
	dialog := [][2]string{
		{"\xff\xfb\x01\xff\xfd\x18\xff\xfd\x1f\xff\xfd\x00", "\xff\xfd\x01\xff\xfb\x18\xff\xfb\x1f\xff\xfa\x1f\x01\xf4\x00\x18\xff\xf0\xff\xfc\x00"},
		{"\xff\xfa\x18\x01\xff\xf0", "\xff\xfa\x18\x00DUMB\xff\xf0"},
		{"h login: ", "\r\n"}, {"Password: ", "\r\n"}, {"\r\nLogin incorrect\r\nh login: ", "\r\n"}, {"Password: ", "\r\n"},
		{"\r\n# ", "id\r\n"}, {"id\r\na\r\x00b\r\n# ", "pwd\r\n"}, {"pwd\r\n/\r\n# ", ""},
	}
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	defer listener.Close()
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		for _, pair := range dialog {
			_, err = io.WriteString(conn, pair[0])
			for answer, buffer := "", make([]byte, 1); err == nil && !strings.HasSuffix(answer, pair[1]); answer += string(buffer) {
				_, err = conn.Read(buffer)
			}
		}
		_, _ = io.Copy(io.Discard, conn) // The client closes first.
	}()
	_, record := runFirstSession(t, source, workload.Telnet, listener.Addr().(*net.TCPAddr).AddrPort())
	if record.Failure != nil || record.Connections[0].Banner != "h login: " {
		t.Errorf("the failure is %+v after the banner %q, expected none", record.Failure, record.Connections[0].Banner)
	}
}
