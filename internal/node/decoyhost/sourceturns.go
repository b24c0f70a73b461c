package decoyhost

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/link"
)

// turnTimeout keeps the jobs that wait for one source's slots from filling the proxies' queues. The agent repeats them.
const turnTimeout = time.Second

// sourceTurns admits one snapshot of each source at a time, so that slow ones leave the other encoders
// to other sources. The zero value is safe for concurrent use.
type sourceTurns struct {
	// running maps a source's key to a channel that is closed at the end of its turn.
	running sync.Map
}

// waitForTurn returns link.ErrSlotInUse after turnTimeout.
func (s *sourceTurns) waitForTurn(ctx context.Context, source netip.Addr) (endTurn func(), _ error) {
	key, ended, timeout := fairshare.GetSourceKey(source), make(chan struct{}), time.After(turnTimeout)
	for {
		current, isTaken := s.running.LoadOrStore(key, ended)
		if !isTaken {
			return func() {
				s.running.Delete(key)
				close(ended)
			}, nil
		}
		select {
		case <-current.(chan struct{}):
		case <-timeout:
			return nil, link.ErrSlotInUse
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
