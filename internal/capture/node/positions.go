package node

import (
	"context"
	"errors"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/transport"
)

func (n *Node) serveLastPositions(ctx context.Context, conn *transport.Conn, batches record.BatchSet) error {
	if batches.IsEmpty() {
		return errors.New("the request names no batch")
	}
	before := n.getStatus()
	if !before.CaughtUp {
		return transport.ErrCatchingUp
	}
	positions := map[record.SessionID]uint64{}
	err := n.store.Scan(ctx, segment.Query{Include: batches}, segment.Visitor{VisitEntry: func(entry segment.Entry) error {
		for stored := range entry.Batch.Records() {
			positions[stored.Session] = max(positions[stored.Session], record.PackPosition(stored.Epoch, stored.Sequence))
		}
		return nil
	}})
	if err != nil {
		return err
	}
	if n.store.GetStatus().CorruptCount != before.CorruptCount {
		return transport.ErrCatchingUp
	}
	return conn.SendJSON(positions)
}
