package proxy

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
)

// runCopy connects replay to its slot until it has finished. The caller closes slot.
func (r *relay) runCopy(ctx context.Context, replay *session.Copy, slot protocol.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transfers, ctx := errgroup.WithContext(ctx)
	events, batches := make(chan func(now time.Duration)), make(chan []protocol.Message)
	defer close(batches)
	reportEvent := func(report func(now time.Duration)) {
		select {
		case events <- report:
		case <-ctx.Done():
		}
	}
	transfers.Go(func() error {
		for {
			output, err := slot.Read()
			if err != nil {
				return fmt.Errorf("read from the copy's slot: %w", err)
			}
			reportEvent(func(now time.Duration) { replay.HandleOutput(now, output) })
		}
	})
	transfers.Go(func() error {
		for batch := range batches {
			if err := slot.Write(batch...); err != nil {
				return fmt.Errorf("write to the copy's slot: %w", err)
			}
			reportEvent(func(time.Duration) { replay.HandleSent(batch) })
		}
		return nil
	})
	var unwritten []protocol.Message
	for report := func(time.Duration) {}; ; {
		inputs, deadline, err := r.advanceCopy(replay, report)
		if err != nil || deadline == session.Never {
			return err
		}
		unwritten, report = append(unwritten, inputs...), func(time.Duration) {}
		var writer chan<- []protocol.Message
		if len(unwritten) > 0 {
			writer = batches
		}
		select {
		case writer <- unwritten:
			unwritten = nil
		case report = <-events:
		case <-time.After(time.Until(r.binding.StartTime.Add(deadline))):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (r *relay) advanceCopy(replay *session.Copy, report func(now time.Duration)) (inputs []protocol.Message, deadline time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Since(r.binding.StartTime)
	report(now)
	return replay.Advance(now)
}
