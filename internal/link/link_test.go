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
	"time"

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
	address                  string
	openCount                atomic.Int64
	inputCount, releaseCount atomic.Int64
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

// testClient has one incarnation, whose sockets a test can close. It implements Observer.
type testClient struct {
	*Client
	address       string
	dialCount     atomic.Int64
	isPartitioned atomic.Bool
	sockets       sync.Map // *net.TCPConn to nil
}

func (*testClient) HandleConnect(*Client)         {}
func (*testClient) HandleFrame(frame Frame) error { return newTypeError(frame.Type) }
func (*testClient) HandleOutage(error)            {}
func (*testClient) HandleDisconnect(error)        {}

func (c *testClient) dialServer(context.Context, bool) (net.Conn, error) {
	if c.isPartitioned.Load() {
		return nil, errors.New("injected partition")
	}
	c.dialCount.Add(1)
	socket, err := net.Dial("tcp", c.address)
	if err == nil {
		c.sockets.Store(socket, nil)
	}
	return socket, err
}

// closeSockets discards the bytes that are in transit.
func (c *testClient) closeSockets() {
	for socket := range c.sockets.Range {
		c.sockets.Delete(socket)
		_ = socket.(*net.TCPConn).SetLinger(0)
		socket.(*net.TCPConn).Close()
	}
}

func startClient(t *testing.T, address string) *testClient {
	return startClientWithGracePeriod(t, address, time.Minute)
}

func startClientWithGracePeriod(t *testing.T, address string, gracePeriod time.Duration) *testClient {
	c := &testClient{address: address}
	var err error
	c.Client, err = connectClient(t.Context(), c.dialServer, gracePeriod)
	testenv.RequireNoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = c.serveIncarnation(c) })
	t.Cleanup(serving.Wait)
	return c
}

func (s *echoServer) waitUntilIdle(t *testing.T) {
	t.Helper()
	testenv.WaitUntil(t, "all sessions are closed", func() bool { return s.openCount.Load() == 0 })
}

// HandleFrame accepts the numbers from 0 in order.
func (s *echoServer) HandleFrame(frame Frame) error {
	if expected := fmt.Sprint(s.releaseCount.Load()); string(frame.Payload) != expected {
		return fmt.Errorf("payload is %q, expected %q", frame.Payload, expected)
	}
	s.releaseCount.Add(1)
	return nil
}

func (s *echoServer) Open(_ context.Context, request OpenRequest) (protocol.Conn, error) {
	session := &echoSession{server: s, fault: request.Decoy, closed: make(chan struct{})}
	session.injectPanic("open")
	if session.fault == "refuse" {
		return nil, errors.New("no capacity")
	}
	session.Conn = decoy.NewConn(session)
	s.openCount.Add(1)
	return session, nil
}

type echoSession struct {
	protocol.Conn
	server    *echoServer
	fault     string
	closed    chan struct{}
	isClaimed atomic.Bool
}

func (*echoSession) Retain() {}

func (s *echoSession) Claim() bool {
	s.isClaimed.Store(true)
	return true
}

func (s *echoSession) injectPanic(operation string) {
	if s.fault == operation {
		panic("injected in " + operation)
	}
}

func (s *echoSession) Respond(input protocol.Message) ([]protocol.Message, bool) {
	s.server.inputCount.Add(1)
	if !s.isClaimed.Load() {
		s.injectPanic("unclaimed")
	}
	s.injectPanic("write")
	if s.fault == "block" {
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

func openLeg(t *testing.T, client *testClient, request OpenRequest) *Leg {
	t.Helper()
	leg, err := client.Open(t.Context(), request)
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
	client := startClient(t, server.address)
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
				workers.Go(func() { leg.Claim(nil) })
				leg.Close()
			}
		})
	}
	workers.Wait()
	server.waitUntilIdle(t)
	if count := client.dialCount.Load(); count != laneCount {
		t.Errorf("%d legs took %d connections", workerCount*legCount, count)
	}
}

func TestOrderlyCloseIsEOFAfterAllOutput(t *testing.T) {
	leg := openLeg(t, startClient(t, startEchoServer(t).address), OpenRequest{})
	testenv.RequireNoError(t, leg.Write(protocol.Message{Command: "first"}, protocol.Message{Command: "quit"}))
	if messages, err := readAll(leg); len(messages) != 2 || !errors.Is(err, io.EOF) {
		t.Fatalf("read %d messages and error %v", len(messages), err)
	}
}

func TestRefusalCarriesItsReason(t *testing.T) {
	client := startClient(t, startEchoServer(t).address)
	_, err := client.Open(t.Context(), OpenRequest{Decoy: "refuse"})
	requireErrorText(t, err, `session refused: "no capacity"`)
	testenv.RequireNoError(t, checkEcho(openLeg(t, client, OpenRequest{}), "next"))
}

func TestPanicEndsOnlyItsSession(t *testing.T) {
	client := startClient(t, startEchoServer(t).address)
	healthy := openLeg(t, client, OpenRequest{})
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
	leg := openLeg(t, startClient(t, server.address), OpenRequest{Decoy: "block"})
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

func TestClaimIsAcknowledgedAndPrecedesLaterInput(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, p *testPath) {
		client := p.startClient(t)
		for range 100 {
			leg, acknowledged := openLeg(t, client, OpenRequest{Decoy: "unclaimed", Speculative: true}), make(chan struct{})
			leg.Claim(func() { close(acknowledged) })
			testenv.RequireNoError(t, checkEcho(leg, strings.Repeat("x", minBulkSize)))
			<-acknowledged
			if !leg.IsClaimed() {
				t.Fatal("IsClaimed is false after the acknowledgement")
			}
		}
	})
}
