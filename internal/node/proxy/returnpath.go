package proxy

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/rawtcp"
	"decoysplice/internal/dataplane/steer"
)

const (
	returnPathInterval = 500 * time.Millisecond
	// Closed sockets are checked in one of closedCheckPeriod rounds, since the kernel searches its whole table for them.
	closedCheckPeriod = 4
	// So are idle ones in one of idleCheckPeriod rounds. They can lack only the answer to a FIN or a keepalive.
	idleCheckPeriod = 16
	// unansweredSegmentLimit is the number of consecutive retransmissions or window
	// probes after which a flow's switch is checked.
	unansweredSegmentLimit = 2
	// carryTimeout bounds the wait for the switches in each round.
	carryTimeout = time.Second
)

// returnPathState saves a system call for each idle connection in each round. Only maintainReturnPaths uses it.
type returnPathState struct {
	writtenOffset uint64
	// idleCount counts the latest checks at writtenOffset that have found no unacknowledged output.
	idleCount int
}

// needsCheck is false after two idle checks, since the first may have preceded the write up to writtenOffset.
func (p *returnPathState) needsCheck(writtenOffset uint64) bool {
	if writtenOffset != p.writtenOffset {
		*p = returnPathState{writtenOffset: writtenOffset}
	}
	return p.idleCount < 2
}

func (p *returnPathState) addCheck(current activity) {
	if p.idleCount++; current.mayHaveOutput {
		p.idleCount = 0
	}
}

// maintainReturnPaths finds a switch for the flows whose output is not acknowledged,
// until ctx ends. Their switch may be lost or have rebooted, and a client that only
// reads sends no packet that would show the new path.
func (s *server) maintainReturnPaths(ctx context.Context) {
	// carriedCounts has the number of unanswered segments at which a switch last took each flow.
	carriedCounts := map[steer.Flow]uint8{}
	for round := 0; sleep.For(ctx, returnPathInterval); round++ {
		var claims []steer.Claim
		counts := map[steer.Flow]uint8{}
		for claim, count := range s.listStalledFlows(round) {
			if counts[claim.Flow] = count; count != carriedCounts[claim.Flow] {
				claims = append(claims, claim)
			}
		}
		for _, flow := range s.selectSwitches(ctx, claims) {
			delete(counts, flow)
		}
		carriedCounts = counts
	}
}

// listStalledFlows returns the number of unanswered segments of each flow that has reached the limit.
func (s *server) listStalledFlows(round int) map[steer.Claim]uint8 {
	counts := map[steer.Claim]uint8{}
	for key := range s.connections.Range {
		c := key.(*connection)
		if _, offset := c.socket.queue.getRetainedSize(); !c.returnPath.needsCheck(offset) && round%idleCheckPeriod != 0 && c.getSplice() == nil {
			continue
		}
		current := c.getActivity()
		c.returnPath.addCheck(current)
		if count := current.unansweredCount; count >= unansweredSegmentLimit {
			if epoch, isRunning := c.getOwnerEpoch(); isRunning {
				counts[steer.Claim{Flow: c.getFlow(), Epoch: epoch, CreatesEntry: true}] = count
			}
		}
	}
	if round%closedCheckPeriod != 0 {
		return counts
	}
	closedClaims := maps.Collect(s.steering.closedClaims.Range)
	if len(closedClaims) == 0 {
		return counts
	}
	closingCounts, err := rawtcp.ListClosingTuples()
	if err != nil {
		slog.Debug("cannot list the closing sockets", "error", err)
	}
	for flow, claim := range closedClaims {
		if count, isClosing := closingCounts[flow.(steer.Flow).GetTuple()]; !isClosing {
			s.steering.closedClaims.Delete(flow)
		} else if count >= unansweredSegmentLimit {
			counts[claim.(steer.Claim)] = count
		}
	}
	return counts
}

// trackClosedSocket follows the end of a session, whose last output may still need a path.
func (c *connection) trackClosedSocket() {
	if epoch, isRunning := c.getOwnerEpoch(); isRunning && !c.hasMoved.Load() {
		c.server.steering.closedClaims.Store(c.getFlow(), steer.Claim{Flow: c.getFlow(), Epoch: epoch, CreatesEntry: true})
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
			if err := steer.SetSwitch(claim.Flow, candidates[0].Address.Addr()); err != nil {
				slog.Debug("a flow stays on its switch", "error", err)
			}
		}
	}
	return failed
}
