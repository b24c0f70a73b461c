package netio

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"
)

// acceptRetryDelay follows a failed accept, such as one past the descriptor limit.
const acceptRetryDelay = 50 * time.Millisecond

// ServeConnections calls serve in a new goroutine for each connection. When ctx
// ends it closes listener, and returns after every call has returned.
func ServeConnections(ctx context.Context, listener net.Listener, serve func(net.Conn)) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		switch conn, err := listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			slog.Error("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
		default:
			connections.Go(func() { serve(conn) })
		}
	}
}
