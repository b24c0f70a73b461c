package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"go.uber.org/goleak"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireErrorText(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}

// echoServer serves echoSessions. The name of the decoy selects a fault.
type echoServer struct {
	address   string
	openCount atomic.Int64
	dialCount atomic.Int64
}

func startEchoServer(t *testing.T) *echoServer {
	t.Parallel()
	server := &echoServer{}
	server.address = startServer(t, server)
	return server
}

func startServer(t *testing.T, handler Handler) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { Serve(t.Context(), listener, func(context.Context, *Control) Handler { return handler }) })
	t.Cleanup(serving.Wait)
	return listener.Addr().String()
}

func (s *echoServer) dialServer(context.Context) (net.Conn, error) {
	s.dialCount.Add(1)
	return net.Dial("tcp", s.address)
}

func (s *echoServer) startClient(t *testing.T) *Client {
	client, err := connectClient(t.Context(), s.dialServer)
	testenv.RequireNoError(t, err)
	go func() { _ = client.receiveFrames(s.HandleFrame) }()
	return client
}

func (s *echoServer) waitUntilIdle(t *testing.T) {
	t.Helper()
	testenv.WaitUntil(t, "all sessions are closed", func() bool { return s.openCount.Load() == 0 })
}

func (*echoServer) HandleFrame(frame Frame) error { return newTypeError(frame.Type) }

func (s *echoServer) Open(_ context.Context, request OpenRequest) (protocol.Conn, error) {
	session := &echoSession{server: s, fault: request.Decoy, closed: make(chan struct{})}
	if session.injectPanic("open"); session.fault == "refuse" {
		return nil, errors.New("no capacity")
	}
	session.Conn = decoy.NewConn(session)
	s.openCount.Add(1)
	return session, nil
}

type echoSession struct {
	protocol.Conn
	server *echoServer
	fault  string
	closed chan struct{}
}

func (s *echoSession) injectPanic(operation string) {
	if s.fault == operation {
		panic("injected in " + operation)
	}
}

func (s *echoSession) Respond(input protocol.Message) ([]protocol.Message, bool) {
	if s.injectPanic("write"); s.fault == "block" {
		<-s.closed
	}
	return []protocol.Message{input}, input.Command == "quit"
}

func (s *echoSession) Read() (protocol.Message, error) {
	s.injectPanic("read")
	return s.Conn.Read()
}

func (s *echoSession) Close() error {
	close(s.closed)
	s.server.openCount.Add(-1)
	return s.Conn.Close()
}

func openLeg(t *testing.T, client *Client, fault string) *Leg {
	t.Helper()
	leg, err := client.Open(t.Context(), OpenRequest{Decoy: fault})
	testenv.RequireNoError(t, err)
	return leg
}

func checkEcho(leg *Leg, command string) error {
	if err := leg.Write(protocol.Message{Command: command}); err != nil {
		return err
	}
	reply, err := leg.Read()
	if err == nil && reply.Command != command {
		return fmt.Errorf("reply is %q, expected %q", reply.Command, command)
	}
	return err
}

func TestSharedConnectionsDoNotMixSessions(t *testing.T) {
	const workerCount, legCount = 4, 300
	server := startEchoServer(t)
	client := server.startClient(t)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := range legCount {
				leg, err := client.Open(t.Context(), OpenRequest{})
				if err == nil {
					err = checkEcho(leg, fmt.Sprint(worker, index))
				}
				if err != nil {
					t.Error(err)
					return
				}
				// These race with Close and leave unread replies behind.
				workers.Go(func() { _ = leg.Write(sampleMessages...) })
				workers.Go(func() { _, _ = leg.Read() })
				workers.Go(leg.Claim)
				leg.Close()
			}
		})
	}
	workers.Wait()
	server.waitUntilIdle(t)
	if count := server.dialCount.Load(); count != 1+laneCount {
		t.Errorf("%d legs took %d connections", workerCount*legCount, count)
	}
}

func TestOrderlyCloseIsEOFAfterAllOutput(t *testing.T) {
	leg := openLeg(t, startEchoServer(t).startClient(t), "")
	testenv.RequireNoError(t, leg.Write(protocol.Message{Command: "first"}, protocol.Message{Command: "quit"}))
	if messages, err := readAll(leg); len(messages) != 2 || !errors.Is(err, io.EOF) {
		t.Fatalf("read %d messages and error %v", len(messages), err)
	}
}

func TestRefusalCarriesItsReason(t *testing.T) {
	client := startEchoServer(t).startClient(t)
	_, err := client.Open(t.Context(), OpenRequest{Decoy: "refuse"})
	requireErrorText(t, err, `session refused: "no capacity"`)
	testenv.RequireNoError(t, checkEcho(openLeg(t, client, ""), "next"))
}

func TestPanicEndsOnlyItsSession(t *testing.T) {
	client := startEchoServer(t).startClient(t)
	healthy := openLeg(t, client, "")
	for _, operation := range []string{"open", "read", "write"} {
		leg, err := client.Open(t.Context(), OpenRequest{Decoy: operation})
		if err == nil {
			err = checkEcho(leg, "id")
		}
		if err == nil || errors.Is(err, io.EOF) {
			t.Errorf("a panic in %s gave error %v, expected a failure", operation, err)
		}
		testenv.RequireNoError(t, checkEcho(healthy, operation))
	}
}

func TestCloseUnderBackpressureEndsTheSession(t *testing.T) {
	server := startEchoServer(t)
	leg := openLeg(t, server.startClient(t), "block")
	bulk := protocol.Message{Data: make([]byte, protocol.MaxDataSize)}
	testenv.RequireNoError(t, leg.Write(bulk))
	var writer sync.WaitGroup
	writer.Go(func() {
		for err := error(nil); err == nil; {
			err = leg.Write(bulk)
		}
	})
	leg.Close()
	writer.Wait()
	server.waitUntilIdle(t)
}

func TestSilentClientIsExpiredAndFenced(t *testing.T) {
	server := startEchoServer(t)
	// This client never sends a heartbeat.
	connection, incarnation, err := dialStream(t.Context(), server.dialServer, hello{})
	testenv.RequireNoError(t, err)
	defer connection.Close()
	paused := &Client{Control: &Control{}, dial: server.dialServer, incarnation: incarnation}
	paused.ctx, paused.cancel = context.WithCancelCause(t.Context())
	testenv.RequireNoError(t, paused.connectLanes())
	leg := openLeg(t, paused, "")

	server.waitUntilIdle(t)
	if err := checkEcho(leg, "id"); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("an expired leg gave error %v, expected a failure", err)
	}
	if _, err := paused.Open(t.Context(), OpenRequest{}); err == nil {
		t.Error("an expired incarnation opened a leg")
	}
	unaware := &Client{Control: &Control{ctx: t.Context()}, dial: server.dialServer, incarnation: incarnation}
	if _, err := unaware.Open(t.Context(), OpenRequest{Detachable: true}); err == nil {
		t.Error("an expired incarnation opened a leg on a new connection")
	}
}

func TestOtherVersionIsRefused(t *testing.T) {
	connection := newStream(newBufferConn(nil, 0))
	testenv.RequireNoError(t, writeJSON(connection, frameHello, hello{Version: Version + 1}))
	_, err := readHello(connection, frameHello)
	requireErrorText(t, err, "link version 3, expected 2")
}
