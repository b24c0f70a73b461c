package writer

import (
	"context"
	"slices"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// ReplicateSessions returns when the durable records of sessions are on two machines that
// answer now. After an error, that holds for the records of the nodes that have not failed.
func (w *Writer) ReplicateSessions(ctx context.Context, nodes []config.Capture, sessions []record.SessionID) error {
	// roundTimeout exceeds the time for which a node copies before it answers.
	const retryInterval, roundTimeout = 250 * time.Millisecond, time.Minute
	if len(sessions) == 0 {
		return nil
	}
	request := transport.Request{Operation: transport.OperationReplicate}
	request.Query.Scope.Members = slices.SortedFunc(slices.Values(sessions), record.SessionID.Compare)
	return callQuorum(ctx, nodes, func(ctx context.Context, node config.Node) (struct{}, error) {
		for ; ; sleep.For(ctx, retryInterval) {
			roundContext, cancel := context.WithTimeout(ctx, roundTimeout)
			isComplete, err := callNode[bool](roundContext, w, node, request)
			if cancel(); isComplete || err != nil {
				return struct{}{}, err
			}
		}
	}, func(struct{}) {})
}
