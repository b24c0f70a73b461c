package decoyhost

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// slowSlot takes duration for each snapshot.
type slowSlot struct {
	refusingSlot
	duration time.Duration
}

func (s slowSlot) WriteSnapshot(context.Context, bool, io.Writer) error {
	time.Sleep(s.duration)
	return nil
}

func TestSlowSnapshotsOfOneSourceDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newStoringHandler(t)
		takeSnapshot := func(id uint64, source string, duration time.Duration) error {
			request := link.OpenRequest{Decoy: "full", SlotID: id, Transfer: link.TransferSnapshot, Binding: protocol.Binding{Source: netip.MustParseAddrPort(source)}}
			defer handler.registerSlot(slowSlot{duration: duration}, request).release()
			conn, err := handler.openSnapshot(t.Context(), request)
			if err == nil {
				conn.Close()
			}
			return err
		}
		results := make(chan error)
		for id := range uint64(2 * writerLimit) {
			go func() { results <- takeSnapshot(id, "198.51.100.1:1", time.Minute) }()
		}
		synctest.Wait()
		startTime := time.Now()
		if err := takeSnapshot(100, "198.51.100.2:1", 0); err != nil || time.Since(startTime) > 0 {
			t.Errorf("the other source's snapshot returned %v after %s, expected no error and no delay", err, time.Since(startTime))
		}
		for index := range 2 * writerLimit {
			if err := <-results; errors.Is(err, link.ErrSlotInUse) != (index < 2*writerLimit-1) {
				t.Errorf("result %d is %v, expected that only the last is no refusal", index, err)
			}
		}
	})
}
