package ssh

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

var encode = sshtest.Encode

func createSocketPair(t testing.TB) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	testenv.RequireNoError(t, err)
	server, err = listener.Accept()
	testenv.RequireNoError(t, err)
	for _, conn := range []net.Conn{client, server} {
		testenv.RequireNoError(t, conn.SetDeadline(time.Now().Add(2*time.Minute)))
		t.Cleanup(func() { conn.Close() })
	}
	return client, server
}

// recordingConn keeps what is read and counts the writes.
type recordingConn struct {
	net.Conn
	received   bytes.Buffer
	writeCount atomic.Int64
}

func (r *recordingConn) Read(buffer []byte) (int, error) {
	count, err := r.Conn.Read(buffer)
	r.received.Write(buffer[:count])
	return count, err
}

func (r *recordingConn) Write(data []byte) (int, error) {
	r.writeCount.Add(1)
	return r.Conn.Write(data)
}

// testSession is a logged-in connection. The test plays the client and the proxy.
type testSession struct {
	t      testing.TB
	client *sshtest.Client
	server *serverConn
	host   *sshtest.Host
}

func startSession(t testing.TB) *testSession {
	clientSocket, serverSocket := createSocketPair(t)
	return logIn(t, clientSocket, &recordingConn{Conn: serverSocket}, packet.Ciphers[0])
}

func logIn(t testing.TB, clientSocket, serverSocket net.Conn, cipher packet.Cipher) *testSession {
	s := &testSession{t: t, client: sshtest.NewClient(clientSocket), host: sshtest.NewHost(nil)}
	result := runAsync(func() error { return s.client.LogIn(cipher) })
	conn, _, err := New().Accept(t.Context(), serverSocket, s.host)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, conn.Write()) // flushes the host keys
	testenv.RequireNoError(t, <-result)
	s.server = conn.(*serverConn)
	return s
}

func runAsync(operation func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	return result
}

func encodeOpen(id, window int) []byte { return encode(wire.ChannelOpen, "session", id, window, 1<<15) }

func encodeRequest(id int, name string, fields ...any) []byte {
	return encode(wire.ChannelRequest, append([]any{id, name, true}, fields...)...)
}

func (s *testSession) sendPackets(payloads ...[]byte) {
	testenv.RequireNoError(s.t, s.client.SendPackets(payloads...))
}

// startProgram opens the channel id and reads its KindSetup and its first input.
func (s *testSession) startProgram(id, window int, name string, fields ...any) {
	s.sendPackets(encodeOpen(id, window), encodeRequest(id, name, fields...))
	s.server.Consume(s.readInput())
	s.server.Consume(s.readInput())
}

func (s *testSession) readInput() protocol.Message {
	s.t.Helper()
	input, err := s.server.Read()
	testenv.RequireNoError(s.t, err)
	return input
}

func (s *testSession) expectInputs(inputs ...protocol.Message) {
	s.t.Helper()
	for _, expected := range inputs {
		if diff := cmp.Diff(expected, s.readInput(), cmpopts.EquateEmpty()); diff != "" {
			s.t.Fatalf("input differs (-expected +actual):\n%s", diff)
		}
	}
}

// consumeInputs discards inputs until Read fails.
func (s *testSession) consumeInputs() error {
	for {
		input, err := s.server.Read()
		if err != nil {
			return err
		}
		s.server.Consume(input)
	}
}

func (s *testSession) receiveReply(replyType byte, payloads ...[]byte) []byte {
	s.t.Helper()
	fields, err := s.client.ExchangePackets(replyType, payloads...)
	testenv.RequireNoError(s.t, err)
	return fields
}

// newMessage returns a message of the first channel.
func newMessage(kind protocol.Kind, flags protocol.Flags, data, command string) protocol.Message {
	if kind == shell.KindData {
		flags |= protocol.Stream
	}
	return protocol.Message{Channel: 1, Kind: kind, Flags: flags, Data: []byte(data), Command: command}
}
