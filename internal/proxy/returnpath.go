package proxy

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/steer"
)

const (
	returnPathInterval = 500 * time.Millisecond
	// unansweredSegmentLimit is the number of consecutive retransmissions or window
	// probes after which a flow's switch is checked.
	unansweredSegmentLimit = 2
	// carryTimeout bounds the wait for the switches in each round.
	carryTimeout = time.Second
)

// maintainReturnPaths finds a switch for the flows whose output is not acknowledged,
// until ctx ends. Their switch may be lost or have rebooted, and a client that only
// reads sends no packet that would show the new path.
func (s *server) maintainReturnPaths(ctx context.Context) {
	// carriedCounts has the number of unanswered segments at which a switch last took each flow.
	carriedCounts := map[steer.Flow]uint8{}
	for sleep.For(ctx, returnPathInterval) {
		var claims []steer.Claim
		counts := map[steer.Flow]uint8{}
		for key := range s.connections.Range {
			c := key.(*connection)
			info := c.getTCPInfo()
			count := max(info.Retransmits, info.Probes)
			if count < unansweredSegmentLimit {
				continue
			}
			if epoch, isRunning := c.getOwnerEpoch(); isRunning {
				if counts[c.getFlow()] = count; count != carriedCounts[c.getFlow()] {
					claims = append(claims, steer.Claim{Flow: c.getFlow(), Epoch: epoch, CreatesEntry: true})
				}
			}
		}
		for _, flow := range s.selectSwitches(ctx, claims) {
			delete(counts, flow)
		}
		carriedCounts = counts
	}
}

// selectSwitches keeps each flow on its switch if that can carry it. It returns the flows that none can.
func (s *server) selectSwitches(ctx context.Context, claims []steer.Claim) (failed []steer.Flow) {
	ctx, cancel := context.WithTimeout(ctx, carryTimeout)
	defer cancel()
	switches, carriers := s.settings.Load().deployment.Switches, map[steer.Flow][]config.Switch{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range switches {
		calls.Go(func() {
			for group := range slices.Chunk(claims, claimGroupSize) {
				flows, _ := steer.CarryFlows.Call(ctx, s.moves.switches, node.Address.String(), group) // A switch that fails carries none.
				mutex.Lock()
				for _, flow := range flows {
					carriers[flow] = append(carriers[flow], node)
				}
				mutex.Unlock()
			}
		})
	}
	calls.Wait()
	for _, claim := range claims {
		current, _ := steer.FindSwitch(switches, claim.Flow) // Without one, any carrier is better.
		candidates := carriers[claim.Flow]
		if len(candidates) == 0 {
			failed = append(failed, claim.Flow)
		} else if !slices.Contains(candidates, current) {
			if err := steer.SetSwitch(claim.Flow, candidates[0]); err != nil {
				slog.Debug("a flow stays on its switch", "error", err)
			}
		}
	}
	return failed
}
