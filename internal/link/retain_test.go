package link

import (
	"context"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// retainingServer reports, for each Retain, whether the context of its Open had ended.
type retainingServer struct {
	echoServer
	retainErrors chan error
}

type retainedSession struct {
	*echoSession
	handleRetain func()
}

func (s retainedSession) Retain() { s.handleRetain() }

func (s *retainingServer) Open(ctx context.Context, request OpenRequest) (protocol.Conn, error) {
	session, err := s.echoServer.Open(ctx, request)
	return retainedSession{session.(*echoSession), func() { s.retainErrors <- ctx.Err() }}, err
}

func TestRetainPrecedesTheEndOfALeaseThatIsClosedAtOnce(t *testing.T) {
	server := &retainingServer{retainErrors: make(chan error, 1)}
	client := startClient(t, startServer(t, server))
	for range 1000 {
		leg := openLeg(t, client, OpenRequest{})
		leg.Retain()
		leg.Close()
		testenv.RequireNoError(t, <-server.retainErrors)
	}
}
