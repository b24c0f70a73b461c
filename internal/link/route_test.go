package link

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// forwarder routes every leg to the server of its client, as an agent does.
type forwarder struct {
	client       *testClient
	trafficCount atomic.Int64
	latestLeg    atomic.Pointer[Leg]
}

func (*forwarder) HandleFrame(frame Frame) error { return newTypeError(frame.Type) }

func (f *forwarder) Open(ctx context.Context, request OpenRequest) (protocol.Conn, error) {
	leg, err := f.client.Open(ctx, request)
	f.latestLeg.Store(leg)
	return forwardedLeg{Leg: leg, forwarder: f}, err
}

// forwardedLeg implements ForwardedConn.
type forwardedLeg struct {
	*Leg
	forwarder *forwarder
}

func (l forwardedLeg) GetLeg() *Leg    { return l.Leg }
func (l forwardedLeg) ObserveTraffic() { l.forwarder.trafficCount.Add(1) }

// testPath leads to an echo server.
type testPath struct {
	server *echoServer
	// forwarder is nil if address is that of server.
	forwarder   *forwarder
	address     string
	hasShortcut bool
}

func startPath(t *testing.T, name string) *testPath {
	p := &testPath{server: startEchoServer(t), hasShortcut: name == "shortcut"}
	p.address = p.server.address
	if name != "direct" {
		p.forwarder = &forwarder{client: startClient(t, p.address)}
		p.address = startServer(t, p.forwarder)
	}
	return p
}

func runOnEachPath(t *testing.T, test func(*testing.T, *testPath)) {
	t.Parallel()
	for _, name := range []string{"direct", "routed", "shortcut"} {
		t.Run(name, func(t *testing.T) { test(t, startPath(t, name)) })
	}
}

func (p *testPath) startClient(t *testing.T) *testClient {
	client := startClient(t, p.address)
	if p.hasShortcut {
		conns, err := p.forwarder.client.DialShortcut(t.Context())
		testenv.RequireNoError(t, err)
		var serving sync.WaitGroup
		serving.Go(func() { _ = client.ServeShortcut(t.Context(), "", conns) })
		t.Cleanup(serving.Wait)
		testenv.WaitUntil(t, "the shortcut is in use", func() bool { return client.findShortcut("") != nil })
	}
	return client
}

func TestMessagesOnAShortcutBypassTheAgent(t *testing.T) {
	p := startPath(t, "shortcut")
	leg := openLeg(t, p.startClient(t), OpenRequest{Replaceable: true})
	for range 10 {
		testenv.RequireNoError(t, checkEcho(leg, "id"))
	}
	if count := p.forwarder.trafficCount.Load(); count != 0 {
		t.Errorf("the agent routed %d frames, expected 0", count)
	}
}

func TestEndedLeasePassesNoInputAndReportsItsCause(t *testing.T) {
	p := startPath(t, "shortcut")
	client := p.startClient(t)
	for _, cause := range []error{errors.New("evicted"), io.EOF} {
		leg := openLeg(t, client, OpenRequest{})
		testenv.RequireNoError(t, checkEcho(leg, "id"))
		p.forwarder.latestLeg.Load().CloseWithCause(cause)
		p.server.waitUntilIdle(t)
		_, err := leg.Read()
		requireErrorText(t, err, cause.Error())
		if errors.Is(err, io.EOF) != errors.Is(cause, io.EOF) {
			t.Errorf("cause %v gave the error %v", cause, err)
		}
	}
}
