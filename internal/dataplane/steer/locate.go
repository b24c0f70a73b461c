package steer

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/google/nftables/expr"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
)

// An upstream router can move a flow to another switch at any time: when a switch
// fails, or when an IPv6 client changes its flow label after a timeout. A switch that
// has rebooted knows no flow either. The flow's bucket need not name its proxy, so the
// switch holds the packet and asks all that may have it.
const (
	locateQueueNumber = 0x5c02
	// Past these limits on packets, a flow goes to the proxy of its bucket.
	locateRate, locateBurst = 2000, 20000
	locateTimeout           = 250 * time.Millisecond
	// locateCallInterval spaces the rounds, so that a scan with ACKs causes at most
	// 500 calls a second in a cluster of any size.
	locateCallInterval = 2 * time.Millisecond
	// ballotTimeout is how long after a switch's start a standby may still win a flow, since its ballot needs a switch.
	ballotTimeout = 3 * time.Second
	// unownedMark is the result for a flow that no proxy has.
	unownedMark = 0x5cffffff
)

// LocateFlows returns the claims of a proxy on those flows that it has.
var LocateFlows = rpc.Method[[]Flow, []Claim]{Path: "/v1/locate", Roles: []pki.Role{pki.RoleSwitch}}

type heldPacket struct {
	flow    Flow
	verdict rawtcp.Verdict
}

// addLocatingRules applies to segments whose flow has no live owner. They pass
// the rules again with the result as their mark.
func addLocatingRules(chain nftrule.Chain) {
	chain.AddRule(nftrule.MatchAnyBit(loadTCPFlags, []byte{byte(rawtcp.SYN)}), nftrule.Accept)
	chain.AddRule(nftrule.MatchMeta(expr.MetaKeyMARK, unownedMark), nftrule.SetMark(0), nftrule.Accept)
	chain.AddRule(nftrule.MatchAnyBit(loadFlowMark, encodeNumber(tunnelIDMask)), nftrule.Accept) // Its owner is dead.
	// A reset gets no entry, so the owner's mark must not come from there.
	chain.AddRule(nftrule.MatchAnyBit(loadPacketMark, encodeNumber(tunnelIDMask)),
		loadPacketMark, storeFlowMark, maskRegister(nftrule.Register, tunnelIDMask, peerMarkPrefix), storePacketMark, nftrule.Accept)
	chain.AddRule(nftrule.Clause{&expr.Limit{Type: expr.LimitTypePkts, Rate: locateRate, Unit: expr.LimitTimeSecond, Burst: locateBurst}},
		rawtcp.EnqueueIfOpen(locateQueueNumber))
}

// serveQueue passes the packets of a queue to decide, in rounds, until ctx ends.
func (s *flowSwitch) serveQueue(ctx context.Context, number uint16, decide func(context.Context, []heldPacket)) (*rawtcp.Queue, error) {
	packets := make(chan heldPacket, locateBurst)
	go func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case first := <-packets:
				round := []heldPacket{first}
				for range len(packets) {
					round = append(round, <-packets)
				}
				decide(ctx, round)
				sleep.For(ctx, time.Duration(max(s.locateCallCount.Swap(0), 1))*locateCallInterval)
			}
		}
	}()
	return rawtcp.OpenQueue(number, math.MaxUint16, func(segment rawtcp.Segment, verdict rawtcp.Verdict) {
		select {
		case packets <- heldPacket{Flow{Source: segment.Source, Target: segment.Destination}, verdict}:
		default:
			verdict.Drop()
		}
	})
}

func listHeldFlows(packets []heldPacket) []Flow {
	flows := map[Flow]bool{}
	for _, held := range packets {
		flows[held.flow] = true
	}
	return slices.Collect(maps.Keys(flows))
}

func (s *flowSwitch) locatePackets(ctx context.Context, packets []heldPacket) {
	marks, scopes := s.findOwnerMarks(ctx, listHeldFlows(packets))
	for _, held := range packets {
		switch mark, isOwned := marks[held.flow]; {
		case isOwned:
			held.verdict.Repeat(mark)
		case scopes[held.flow] == searchedAll:
			held.verdict.Repeat(unownedMark)
		default: // Its proxy may be the one that did not answer.
			held.verdict.Drop()
		}
	}
}

// searchScope says which of the possible owners of a flow have answered.
type searchScope int

const (
	searchedSome searchScope = iota
	// searchedResponsive includes each proxy that answers its probes.
	searchedResponsive
	searchedAll
)

// groupFlowsByCell returns, for each cell, those of flows that it may have: at their home, where the switch
// sends them now, in foreignCells, and where a standby may be about to claim them.
func (i *installation) groupFlowsByCell(flows []Flow, foreignCells []string) map[string][]Flow {
	grouped := map[string][]Flow{}
	for _, flow := range flows {
		if i.homes.IsEmpty() || len(i.assignment.Cells) == 0 {
			break
		}
		shard := flow.findShard()
		for _, name := range slices.Compact([]string{i.homes.GetCell(shard).Name, i.assignment.FindCell(shard).Name}) {
			grouped[name] = append(grouped[name], flow)
		}
	}
	for _, proxy := range i.table.Proxies {
		if i.homes.IsEmpty() || len(i.assignment.Cells) == 0 || slices.Contains(foreignCells, proxy.Cell) || slices.Contains(i.fencedProxies, getPeer(proxy)) {
			grouped[proxy.Cell] = flows
		}
	}
	return grouped
}

func (s *flowSwitch) findOwnerMarks(ctx context.Context, flows []Flow) (marks map[Flow]uint32, scopes map[Flow]searchScope) {
	installed := s.installed.Load()
	if installed == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	epochs := map[Flow]uint32{}
	marks, scopes = map[Flow]uint32{}, map[Flow]searchScope{}
	for _, flow := range flows {
		if scopes[flow] = searchedAll; len(installed.fencedProxies) > 0 { // A standby may be about to claim one of their flows.
			scopes[flow] = searchedResponsive
		}
		if time.Since(s.startTime) < ballotTimeout {
			scopes[flow] = searchedSome
		}
	}
	flowsByCell := installed.groupFlowsByCell(flows, *s.foreignCells.Load())
	for _, proxy := range installed.table.Proxies {
		requested := flowsByCell[proxy.Cell]
		if installed.health[proxy.Name] == flowtable.Dead || len(requested) == 0 {
			continue
		}
		s.locateCallCount.Add(1)
		calls.Go(func() {
			claims, err := LocateFlows.Call(ctx, s.client, proxy.Address.String(), requested)
			mutex.Lock()
			defer mutex.Unlock()
			for _, flow := range requested {
				if err != nil && installed.health[proxy.Name].IsAnswering() {
					scopes[flow] = searchedSome
				} else if err != nil {
					scopes[flow] = min(scopes[flow], searchedResponsive)
				}
			}
			for _, claim := range claims {
				if claim.Epoch >= epochs[claim.Flow] {
					marks[claim.Flow], epochs[claim.Flow] = getPeer(proxy).getMark()+claim.Epoch<<epochShift, claim.Epoch
				}
			}
		})
	}
	calls.Wait()
	return marks, scopes
}
