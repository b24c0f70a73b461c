package host

import (
	"context"
	"time"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/base/sleep"
)

// forwardQueue passes the values of queue to send until ctx ends. It takes none while
// control has no connection, because its agent may be dead and have a successor.
func forwardQueue[T any](ctx context.Context, control *link.Control, queue <-chan T, send func(T)) {
	const reconnectPollInterval = 20 * time.Millisecond
	for ; ctx.Err() == nil; sleep.For(ctx, reconnectPollInterval) {
		for connected := control.GetConnectionContext(); connected.Err() == nil; {
			select {
			case value := <-queue:
				send(value)
			case <-connected.Done():
			}
		}
	}
}
