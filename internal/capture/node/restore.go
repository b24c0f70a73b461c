package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

const (
	// maxCopyDuration ends a pass, so that the next sees nodes that have returned.
	maxCopyDuration = 10 * time.Second
	// maxAdoptionCount is the number of evicted segments that one pass repairs.
	maxAdoptionCount = 256
)

var errCopyTimeout = errors.New("the repair pass has used its time")

// restoreCopies sends missing batches to the nearest peer that has the least
// disk pressure and accepts them. The next pass confirms the copies.
func (n *Node) restoreCopies(ctx context.Context, result census) {
	slices.SortStableFunc(result.replies, func(a, b transport.StatusReply) int { return cmp.Compare(a.Pressure, b.Pressure) })
	for _, target := range result.replies {
		batches := result.missing.Subtract(result.heldByMachine[target.Node.Machine])
		if batches.IsEmpty() || !acceptsCopies(target) {
			continue
		}
		slog.Info("restoring copies", "target", target.Node.Name, "batch_count", batches.Len())
		evicted := n.store.SelectEvicted(batches)
		local := batches.Subtract(evicted)
		err := n.copyBatches(ctx, target.Node, local)
		if err == nil {
			result.missing = result.missing.Subtract(local)
			err = n.requestAdoption(ctx, target.Node, evicted)
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		slog.Warn("repair failed", "target", target.Node.Name, "error", err)
	}
}

func acceptsCopies(peer transport.StatusReply) bool {
	return !peer.Retiring && peer.Pressure < math.MaxUint8
}

// requestAdoption repairs evicted batches without moving them: the archive keeps
// them safe, but readers need a second machine that has their index.
func (n *Node) requestAdoption(ctx context.Context, target config.Node, batches record.BatchSet) error {
	if batches.IsEmpty() {
		return nil
	}
	locations, located := n.store.LocateEvicted(batches, maxAdoptionCount)
	status, err := transport.RequestStatus(ctx, n.clientTLS, target, transport.Request{Operation: transport.OperationAdopt, Segments: locations})
	if err == nil {
		status, err = transport.RequestStatus(ctx, n.clientTLS, target, transport.Request{Operation: transport.OperationStatus, Batches: located})
	}
	if err == nil && status.Held.Len() < located.Len() {
		return fmt.Errorf("the target adopted %d batches, expected %d", status.Held.Len(), located.Len())
	}
	return err
}

func (n *Node) copyBatches(ctx context.Context, target config.Node, batches record.BatchSet) error {
	if batches.IsEmpty() {
		return nil
	}
	deadline := time.Now().Add(maxCopyDuration)
	// The timeout ends a write to a target that has stopped reading.
	ctx, cancel := context.WithTimeout(ctx, 3*maxCopyDuration)
	defer cancel()
	conn, ack, err := transport.OpenAppend(ctx, n.clientTLS, target, record.Bulk, record.BatchSet{})
	if err != nil {
		return err
	}
	defer conn.Close()
	var sentCount uint64
	awaitAcks := func() error {
		err := conn.Flush()
		for err == nil && ack.SyncedCount < sentCount {
			ack, err = conn.ReadAck()
		}
		return err
	}
	throttle := newThrottle(ctx, func() uint32 { return cmp.Or(n.limits.Load().RepairMiBPerSecond, math.MaxUint32) })
	window, roundBytes, roundStart := newCopyWindow(), 0, time.Now()
	err = n.store.Scan(ctx, segment.Query{Include: batches}, segment.Visitor{VisitEntry: func(entry segment.Entry) error {
		if sentCount > 0 && time.Now().After(deadline) {
			return errCopyTimeout
		}
		if err := errors.Join(throttle(len(entry.Batch)), conn.WriteFrame(transport.KindBatch, entry.Batch)); err != nil {
			return err
		}
		sentCount++
		if roundBytes += len(entry.Batch); roundBytes < window.size {
			return nil
		}
		err := awaitAcks()
		time.Sleep(window.completeRound(roundBytes, time.Since(roundStart)))
		roundBytes, roundStart = 0, time.Now()
		return err
	}})
	if err != nil && !errors.Is(err, errCopyTimeout) {
		return err
	}
	return awaitAcks()
}
