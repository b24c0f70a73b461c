package ssh

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

// scriptedConn supplies input in pieces of chunkSize, and discards writes.
type scriptedConn struct {
	net.Conn
	input     []byte
	chunkSize int
}

func (s *scriptedConn) Read(buffer []byte) (int, error) {
	if len(s.input) == 0 {
		return 0, io.EOF
	}
	count := copy(buffer, s.input[:min(len(s.input), s.chunkSize)])
	s.input = s.input[count:]
	return count, nil
}

func (*scriptedConn) Write(data []byte) (int, error) { return len(data), nil }
func (*scriptedConn) Close() error                   { return nil }
func (*scriptedConn) LocalAddr() net.Addr            { return &net.TCPAddr{} }

// fuzzAnySplit requires that the outcome of run does not depend on read sizes.
func fuzzAnySplit(f *testing.F, seeds [][]byte, run func(conn *scriptedConn, host protocol.Host) string) {
	for _, seed := range seeds {
		for _, chunkSize := range []uint8{0, 6, 200} {
			f.Add(seed, chunkSize)
		}
	}
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		var outcomes []string
		for _, size := range []int{1 + int(chunkSize), 1 << 20} {
			host := sshtest.NewHost(map[string]string{"auth_methods": "publickey,password,keyboard-interactive"})
			outcome := run(&scriptedConn{input: input, chunkSize: size}, host)
			// What follows a change of keys decrypts to random bytes.
			if secrets := sshtest.ListEvents[event.Secret](host); len(secrets) > 0 && bytes.Contains(secrets[0].Data, []byte("cipher")) {
				outcome = "encrypted"
			}
			outcomes = append(outcomes, fmt.Sprint(outcome, sshtest.ListEvents[event.Login](host), sshtest.ListEvents[event.Client](host)))
		}
		if outcomes[0] != outcomes[1] {
			t.Errorf("split input gave %q, whole input %q", outcomes[0], outcomes[1])
		}
	})
}

// joinPayloads encodes payloads with one-byte lengths, which mutate better than packets.
func joinPayloads(payloads ...[]byte) (joined []byte) {
	for _, payload := range payloads {
		joined = append(append(joined, byte(len(payload))), payload...)
	}
	return joined
}

// newCleartextServer returns a server past its key exchange, whose packets are the
// joined payloads in conn.
func newCleartextServer(conn *scriptedConn, host protocol.Host) *serverConn {
	var payloads [][]byte
	for rest := conn.input; len(rest) > 0; {
		end := min(1+int(rest[0]), len(rest))
		payloads, rest = append(payloads, rest[1:end]), rest[end:]
	}
	conn.input = sshtest.NewClient(nil).SealPackets(payloads...)
	server := newServerConn(conn, host, connectionState{MaxSessions: 10})
	server.SessionID = []byte("session")
	return server
}

var keyExchangePayloads = [][]byte{
	sshtest.EncodeKexInit(sshtest.StrictMethods, "aes128-ctr", false), encode(wire.KexDHInit, strings.Repeat("k", 32)), encode(wire.NewKeys),
}

func FuzzHandshake(f *testing.F) {
	version := []byte("SSH-2.0-x\r\n")
	fuzzAnySplit(f, [][]byte{
		slices.Concat(version, sshtest.NewClient(nil).SealPackets(keyExchangePayloads...), make([]byte, 64)),
		slices.Concat(version, sshtest.NewClient(nil).SealPackets(encode(wire.Ignore, make([]byte, 600)),
			sshtest.EncodeKexInit("diffie-hellman-group-exchange-sha256", "aes128-ctr", false),
			encode(wire.KexGexRequest, 2048, 2048, 2048), encode(wire.KexGexInit, "key"))),
	}, func(conn *scriptedConn, host protocol.Host) string {
		_, _, err := New().Accept(context.Background(), conn, host)
		return err.Error()
	})
}

func FuzzAuthentication(f *testing.F) {
	encodeAuth := func(fields ...any) []byte {
		return encode(wire.UserAuthRequest, append([]any{"root", connectionService}, fields...)...)
	}
	key := encode(0, "ssh-ed25519", make([]byte, 32))[1:]
	fuzzAnySplit(f, [][]byte{joinPayloads(
		encode(wire.ServiceRequest, authService), encodeAuth(methodNone), sshtest.EncodePassword("root", "wrong"),
		encodeAuth(methodPublicKey, true, "ssh-ed25519", key, "signature"), encodeAuth(methodInteractive, "", ""),
		encode(wire.UserAuthInfoResponse, 1, sshtest.Password), encode(wire.UserAuthInfoResponse, 0),
	)}, func(conn *scriptedConn, host protocol.Host) string {
		settings, _ := parseSettings(host.Persona())
		authenticator := authenticator{transport: &newCleartextServer(conn, host).transport, settings: settings}
		authenticator.mutex.Lock()
		defer authenticator.mutex.Unlock()
		return fmt.Sprint(authenticator.authenticateUser())
	})
}

func FuzzChannels(f *testing.F) {
	fuzzAnySplit(f, [][]byte{
		joinPayloads(encodeOpen(0, 5), encodeRequest(0, "pty-req", "xterm", 80, 24, 0, 0, ""), encodeRequest(0, "shell"),
			encode(wire.ChannelData, 0, "ls\r\x1b[A\r"), encode(wire.ChannelWindowAdjust, 0, 9), encode(wire.ChannelClose, 0)),
		joinPayloads(encodeOpen(0, 99), encodeRequest(0, "subsystem", "sftp"), encode(wire.ChannelData, 0, encode(0, encode(3, 1, "file", 2, 0))[1:]),
			encodeOpen(1, 0), encodeRequest(1, "exec", "sh"), encode(wire.ChannelData, 1, "a\nb"), encode(wire.ChannelEOF, 1),
			encode(wire.GlobalRequest, proveHostKeysRequest, true, "key")),
		joinPayloads(slices.Insert(slices.Clone(keyExchangePayloads), 1, encodeOpen(0, 0))...),
	}, func(conn *scriptedConn, host protocol.Host) string {
		server := newCleartextServer(conn, host)
		var inputs []protocol.Message
		for echoSize := 0; ; {
			input, err := server.Read()
			if err != nil {
				return fmt.Sprint(inputs, err)
			}
			inputs = append(inputs, input)
			server.Consume(input)
			if echoSize += input.Size(); echoSize < maxBacklogSize/2 { // A larger backlog blocks Write.
				_ = server.Write(input)
			}
		}
	})
}

func TestExchangeAllocatesOnlyItsData(t *testing.T) {
	const runCount = 1000
	payloads := append([][]byte{encodeOpen(0, 1<<30), encodeRequest(0, "exec", "cat")},
		slices.Repeat([][]byte{encode(wire.ChannelData, 0, "data")}, runCount+1)...)
	s := testSession{t: t, server: newCleartextServer(&scriptedConn{input: joinPayloads(payloads...), chunkSize: 20}, sshtest.NewHost(nil))}
	s.readInput()
	s.readInput()
	if count := testing.AllocsPerRun(runCount, func() {
		input, err := s.server.Read()
		if s.server.Consume(input); err != nil || s.server.Write(input) != nil {
			t.Fatal("the exchange failed:", err)
		}
	}); count > 1 {
		t.Errorf("%v allocations per exchange, expected 1", count)
	}
}

func (*scriptedConn) RemoteAddr() net.Addr { return &net.TCPAddr{} }
