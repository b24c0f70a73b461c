package proxy

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/node/proxy/standby"
)

const (
	drainInterval = 100 * time.Millisecond
	// drainRetryInterval follows a round in which a standby has refused a session.
	drainRetryInterval = 2 * time.Second
	// transferConcurrency bounds the sessions that are frozen at once.
	transferConcurrency = 16
)

// migrateSessions moves sessions to their standbys while this proxy is drained or
// overloaded, until ctx ends.
func (s *server) migrateSessions(ctx context.Context) {
	var load shedder
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for sleep.For(ctx, drainInterval) {
		isDrained := s.moves.isDrained.Load()
		quota := load.computeQuota(s.admission.countConnections(), isDrained, s.steering.endpoint.IsOverloaded() && delaysSessions(s.getProbeStatus()))
		var candidates []*relay
		if quota > 0 {
			// A database session must stay where its cancel requests arrive.
			candidates = s.listRelays(func(r *relay) bool { return isDrained || !flowtable.HashesAddressesOnly(r.binding.Protocol) })
		}
		if s.steering.isShedding.Store(!isDrained && len(candidates) > 0); len(candidates) == 0 {
			continue
		}
		err := transferRelays(ctx, candidates, quota)
		switch {
		case errors.Is(err, standby.ErrRefused):
			slog.Warn("a session stays on this proxy for now", "cause", err)
			sleep.For(ctx, failpoint.Override("drain-retry-interval", drainRetryInterval))
		case !isDrained:
			warnings.Do(func() { slog.Warn("moving sessions to other proxies because of overload") })
		case err != nil:
			warnings.Do(func() { slog.Warn("a session stays on this proxy", "cause", err) })
		}
	}
}

// listRelays has a random order, so that no session is always tried first.
func (s *server) listRelays(isIncluded func(*relay) bool) (relays []*relay) {
	for _, value := range s.relays.Range {
		if r := value.(*relay); isIncluded(r) {
			relays = append(relays, r)
		}
	}
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays
}

// transferRelays moves up to quota of candidates. It stops at standby.ErrRefused, and
// otherwise returns the cause for which one has stayed.
func transferRelays(ctx context.Context, candidates []*relay, quota int) (lastErr error) {
	var mutex sync.Mutex
	for quota > 0 && len(candidates) > 0 {
		count := min(quota, len(candidates))
		transfers, refusal := errgroup.WithContext(ctx)
		transfers.SetLimit(transferConcurrency)
		for _, r := range candidates[:count] {
			transfers.Go(func() error {
				if refusal.Err() != nil {
					return nil
				}
				err := r.transferSession(ctx)
				if errors.Is(err, standby.ErrRefused) {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil {
					quota--
				} else {
					lastErr = err
				}
				return nil
			})
		}
		if err := transfers.Wait(); err != nil {
			return err
		}
		candidates = candidates[count:]
	}
	return lastErr
}
