package link

import (
	"context"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// forwardedLeg implements ForwardedConn.
type forwardedLeg struct {
	*Leg
	lease context.Context
}

func (l forwardedLeg) GetLeg() (*Leg, context.Context) { return l.Leg, l.lease }

// forwarder relays every leg to the server of its client, as an agent does.
type forwarder struct{ client *Client }

func (forwarder) HandleFrame(frame Frame) error { return newTypeError(frame.Type) }

func (f forwarder) Open(ctx context.Context, request OpenRequest) (protocol.Conn, error) {
	leg, err := f.client.Open(ctx, request)
	return forwardedLeg{leg, ctx}, err
}

// runOnBothPaths calls test with a client of an echo server, and with a client
// of a forwarder in front of one.
func runOnBothPaths(t *testing.T, test func(*testing.T, *Client)) {
	t.Run("direct", func(t *testing.T) { test(t, startEchoServer(t).startClient(t)) })
	t.Run("forwarded", func(t *testing.T) {
		front := &echoServer{address: startServer(t, forwarder{startEchoServer(t).startClient(t)})}
		test(t, front.startClient(t))
	})
}

// newRoutedChannel returns an idle channel that forwards to target.
func newRoutedChannel(lease context.Context, t *testing.T) (source, target *channel) {
	source, target = newUnconnectedChannel(t), newUnconnectedChannel(t)
	joinChannels(source, forwardedLeg{&Leg{connection: target}, lease})
	source.isReaderWaiting = true
	return source, target
}

func TestAMessageIsForwardedOnlyInOrderAndWithinItsLease(t *testing.T) {
	for name, prepare := range map[string]func(source, target *channel, endLease func()){
		"ended lease":   func(_, _ *channel, endLease func()) { endLease() },
		"busy reader":   func(source, _ *channel, _ func()) { source.isReaderWaiting = false },
		"queued frame":  func(source, _ *channel, _ func()) { source.queue = []Frame{{Type: frameClaim}} },
		"missing frame": func(source, _ *channel, _ func()) { source.receiveSequence-- },
		"no credit":     func(_, target *channel, _ func()) { target.credit = 0 },
		"ended target":  func(_, target *channel, _ func()) { target.postFrame(frameEnd) },
		"closed target": func(_, target *channel, _ func()) { target.Close() },
	} {
		lease, endLease := context.WithCancel(t.Context())
		source, target := newRoutedChannel(lease, t)
		if source.forwardMessage(0, nil) == nil {
			t.Fatal("an idle channel did not forward")
		}
		if prepare(source, target, endLease); source.forwardMessage(1, nil) != nil {
			t.Errorf("%s: the message was forwarded", name)
		}
		endLease()
	}
}

func TestForwardingReleasesTheFramesThatFollowedAGap(t *testing.T) {
	source, _ := newRoutedChannel(t.Context(), t)
	source.receiveFrame(1, Frame{Type: frameEnd})
	source.forwardMessage(0, nil)
	frame, err := source.readFrame()
	testenv.RequireNoError(t, err)
	if frame.Type != frameEnd {
		t.Fatalf("frame type is %d, expected %d", frame.Type, frameEnd)
	}
}
