package proxy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

const (
	returnPollInterval = 10 * time.Millisecond
	// returnTimeout exceeds the time for which a switch lets a takeover run.
	returnTimeout = 25 * time.Second
)

// reportReturn asks a backup what it has taken during a pause of the caller.
var reportReturn = rpc.Method[struct{}, takeoverOutcome]{Path: "/v1/report-return", Roles: []pki.Role{pki.RoleProxy}}

type takeoverOutcome struct {
	// Taken has the caller's sessions that the backup has resumed, unless IsPending is set.
	Taken     record.Fences `json:"taken"`
	IsPending bool          `json:"is_pending"`
}

// monitorPauses runs until ctx ends. After a pause of this process, no record reaches the log and
// no input a decoy until the backups have named the sessions that they took. Either would
// outdate a checkpoint that is being resumed, and leave its session to neither proxy.
func (s *server) monitorPauses(ctx context.Context) {
	var tickOffset atomic.Int64
	isLate := func(offset time.Duration) bool {
		return offset-time.Duration(tickOffset.Load()) > s.settings.Load().deployment.Steering.LossTimeout
	}
	tickOffset.Store(int64(time.Since(s.startTime)))
	s.capture.SetHoldCondition(func() bool { return isLate(time.Since(s.startTime)) && ctx.Err() == nil })
	for sleep.For(ctx, flowtable.ProbeInterval) {
		offset := time.Since(s.startTime)
		if isLate(offset) {
			var calls sync.WaitGroup
			for _, backup := range s.listBackups() {
				calls.Go(func() { s.dropTakenSessions(s.awaitOutcome(ctx, backup)) })
			}
			calls.Wait()
			offset = time.Since(s.startTime)
		}
		tickOffset.Store(int64(offset))
	}
}

// awaitOutcome returns no session if backup does not answer.
func (s *server) awaitOutcome(ctx context.Context, backup config.Proxy) record.Fences {
	ctx, cancel := context.WithTimeout(ctx, returnTimeout)
	defer cancel()
	for timeout := inspectionTimeout; ; timeout = moveTimeout {
		callContext, cancelCall := context.WithTimeout(ctx, timeout)
		outcome, err := reportReturn.Call(callContext, s.moves.proxies, backup.Address.String(), struct{}{})
		if cancelCall(); err != nil || !outcome.IsPending {
			return outcome.Taken
		}
		sleep.For(ctx, returnPollInterval)
	}
}

func (s *server) dropTakenSessions(taken record.Fences) {
	var drops sync.WaitGroup
	for key := range s.connections.Range {
		if c := key.(*connection); c.socket.log.GetPosition().Epoch < taken[c.getSessionID()] {
			drops.Go(c.dropSession)
		}
	}
	// The end of a drop may wait for a reader that is held.
	ctx, cancel := context.WithTimeout(context.Background(), inspectionTimeout)
	go func() { drops.Wait(); cancel() }()
	<-ctx.Done()
}

func (m *moves) handleReturn(_ context.Context, caller string, _ struct{}) (outcome takeoverOutcome, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	takeovers := map[*takeover]bool{}
	for _, set := range m.sets {
		for _, t := range set.takeovers {
			if t.ownerName == caller {
				takeovers[t] = true
			}
		}
	}
	outcome.Taken = record.Fences{}
	for t := range takeovers {
		select {
		case <-t.done:
			outcome.Taken.AddAll(t.listFences())
		default:
			return takeoverOutcome{IsPending: true}, nil
		}
	}
	return outcome, nil
}
