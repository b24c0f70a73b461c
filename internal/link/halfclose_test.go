package link

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

// replyingSession answers its only request after delay, and never closes by itself. It is its own Handler.
type replyingSession struct {
	ctx       context.Context
	cancel    context.CancelFunc
	delay     time.Duration
	replySize int
	requests  chan struct{}
}

func (s *replyingSession) Open(context.Context, OpenRequest) (protocol.Conn, error) { return s, nil }
func (*replyingSession) HandleFrame(Frame) error                                    { return nil }

func (s *replyingSession) Close() error {
	s.cancel()
	return nil
}

func (s *replyingSession) Write(inputs ...protocol.Message) error {
	if inputs[0].Has(protocol.Submit) {
		s.requests <- struct{}{}
	}
	return nil
}

func (s *replyingSession) Read() (protocol.Message, error) {
	select {
	case <-s.requests:
		sleep.For(s.ctx, s.delay)
	case <-s.ctx.Done():
	}
	return protocol.Message{Kind: protocol.KindRaw, Data: make([]byte, s.replySize), Flags: protocol.End}, s.ctx.Err()
}

func (*replyingSession) AcceptDetached(conn net.Conn, _ DetachSetup, _ func([]byte)) (protocol.Conn, error) {
	return submittingConn{wire.NewConn(conn, protocol.Input, 64, nil)}, nil
}

// submittingConn makes a request of each input.
type submittingConn struct{ protocol.Conn }

func (c submittingConn) Read() (protocol.Message, error) {
	input, err := c.Conn.Read()
	input.Flags = protocol.Submit
	return input, err
}

func TestDetachedLegDeliversItsReplyAfterAHalfClose(t *testing.T) {
	t.Parallel()
	const delay = halfCloseTimeout + time.Second
	var readers sync.WaitGroup
	for _, test := range []struct {
		replyDelay, readDelay time.Duration
		replySize             int
	}{{replyDelay: delay, replySize: 3}, {readDelay: delay, replySize: 32 << 20}} {
		session := &replyingSession{delay: test.replyDelay, replySize: test.replySize, requests: make(chan struct{}, 1)}
		session.ctx, session.cancel = context.WithCancel(t.Context())
		leg := openLeg(t, startClient(t, startServer(t, session)), OpenRequest{Detachable: true})
		defer leg.Close()
		detachment, err := leg.Detach(0, DetachSetup{}, func([]byte) {})
		testenv.RequireNoError(t, err)
		defer detachment.Close()
		detachment.Start(func() bool { return true }, nil)
		socket := leg.GetTransport().(*net.TCPConn)
		_, err = io.WriteString(socket, "?")
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, socket.CloseWrite())
		testenv.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(2*time.Minute)))
		readers.Go(func() {
			sleep.For(t.Context(), test.readDelay)
			if size, err := io.Copy(io.Discard, socket); size != int64(test.replySize) || err != nil {
				t.Errorf("%+v: read %d bytes and the error %v, expected the reply and a FIN", test, size, err)
			}
		})
	}
	readers.Wait()
}
