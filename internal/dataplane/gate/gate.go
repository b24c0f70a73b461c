// Package gate keeps a proxy's TCP ACKs and SACK blocks from covering a byte that is
// not durable in the capture log.
//
// Each connection has a watermark: the sequence number after its last durable
// byte. A kernel filter on the way to the attacker stops every ACK above the
// watermark and reports it, and the gate releases it once the watermark has
// passed it. The filter stops the ACKs of unknown connections too, and it
// outlives the process, so the gate fails closed.
//
// A packet reaches the tunnel device by its mark, and its encapsulation would
// follow that mark back into the device, which drops it. Only the filter clears
// the mark, so nothing leaves while another program has removed the filter.
package gate

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
)

const (
	// closedFlowLimit is the number of closed connections that keep their
	// watermark, so that the kernel can finish sending and acknowledge a FIN.
	closedFlowLimit = 1 << 15
	// unattachedLimit is the size of each generation of Gate.unattached.
	unattachedLimit = 4096
)

// filter is the kernel's part of a gate.
type filter interface {
	// addFlow lets the segments of f pass up to its watermark.
	addFlow(f *flow, parameters rawtcp.Parameters) (flowFilter, error)
	// removeTuple makes tuple unknown again.
	removeTuple(tuple rawtcp.Tuple)
	// discardSegment frees a segment that will not be sent.
	discardSegment(held heldSegment)
	Close() error
}

// flowFilter is a filter's state for one flow.
type flowFilter interface {
	publishWatermark(watermark uint32)
	// releaseSegment sends a segment that the watermark covers.
	releaseSegment(held heldSegment)
	// dropSegments drops those with any of flags that would pass without the process.
	dropSegments(flags rawtcp.Flags)
	// divertInput makes all received payload go through the input queue.
	divertInput(isDiverted bool)
	// freeState is the last call.
	freeState()
}

// heldSegment is a segment that a filter has reported.
type heldSegment struct {
	rawtcp.Segment
	verdict rawtcp.Verdict // NFQUEUE only
	serial  uint32         // eBPF only
}

// Gate gates all TCP connections of one device. It is safe for concurrent use.
type Gate struct {
	mode     config.GateMode
	device   string
	table    *nftrule.Table
	sender   *rawtcp.Sender
	releases releaseQueue
	rounds   *roundLimiter
	input    *rawtcp.Queue
	// delayedSize is the sum of delayedInput.size.
	delayedSize atomic.Int64

	mutex  sync.Mutex
	filter filter
	flows  map[rawtcp.Tuple]*flow
	// closed lists the flows whose watermark is final, oldest first.
	closed []*flow
	// unattached holds the latest ACK of connections that are not yet accepted,
	// in a newer and an older generation.
	unattached [2]map[rawtcp.Tuple]heldSegment
	earlyInput earlyInput
}

func newGate() *Gate {
	return &Gate{flows: map[rawtcp.Tuple]*flow{}, unattached: [2]map[rawtcp.Tuple]heldSegment{{}, {}}}
}

// Open installs a gate on route.Device in the calling thread's network
// namespace, and replaces that of an earlier process.
func Open(mode config.GateMode, route rawtcp.Route) (*Gate, error) {
	g := newGate()
	g.device = route.Device
	ready := make(chan struct{})
	report := func(held heldSegment) {
		<-ready
		g.handleSegment(held)
	}
	var err error
	if mode != config.GateNFQueue {
		g.mode = config.GateEBPF
		if g.filter, err = openBPFFilter(route, report); err != nil && mode == config.GateAuto {
			slog.Info("the ACK gate cannot use eBPF", "cause", err)
			mode = config.GateNFQueue
		}
	}
	if mode == config.GateNFQueue {
		g.mode = mode
		g.filter, err = openQueueFilter(report)
	}
	if err != nil {
		return nil, fmt.Errorf("open the %s ACK gate: %w", g.mode, err)
	}
	close(ready)
	if g.rounds, err = openRoundLimiter(); err != nil {
		return nil, errors.Join(err, g.filter.Close())
	}
	if g.table, err = nftrule.OpenTable(tableName); err != nil {
		return nil, errors.Join(err, g.filter.Close(), g.rounds.Close())
	}
	if g.sender, err = rawtcp.OpenSender(route); err != nil {
		return nil, errors.Join(err, g.filter.Close(), g.rounds.Close(), g.table.Close())
	}
	if g.input, err = rawtcp.OpenQueue(inputQueueNumber, math.MaxUint16, g.handleInput); err != nil {
		return nil, errors.Join(err, g.filter.Close(), g.rounds.Close(), g.table.Close(), g.sender.Close())
	}
	if err := g.selectFilter(); err != nil {
		return nil, errors.Join(fmt.Errorf("install the %s ACK gate on %s: %w", g.mode, route.Device, err), g.Close())
	}
	return g, nil
}

// GetMode returns config.GateEBPF or config.GateNFQueue.
func (g *Gate) GetMode() config.GateMode { return g.mode }

// Close leaves the filter installed, and no watermark advances again.
func (g *Gate) Close() error {
	return errors.Join(g.input.Close(), g.filter.Close(), g.rounds.Close(), g.table.Close(), g.sender.Close())
}

func (g *Gate) handleSegment(held heldSegment) {
	if f := g.routeSegment(held); f != nil {
		f.holdSegment(held)
	}
}

// routeSegment returns the flow of held, or disposes of held and returns nil.
func (g *Gate) routeSegment(held heldSegment) *flow {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	f := g.flows[held.Tuple]
	switch {
	case held.Has(rawtcp.SYN):
		// A connection that reuses a tuple must not inherit its watermark.
		if f != nil && f.firstSendSequence != held.GetEnd() {
			g.unlinkLocked(f)
		}
	case !held.Has(rawtcp.ACK):
	case f != nil:
		return f
	case held.Has(rawtcp.RST) && held.Sequence == 0: // the answer of a closed port
	case held.GetEnd() != held.Sequence:
		// A socket that is not accepted sends no data or FIN, so an earlier process
		// has left this one. Its peer would wait for ever. It retransmits if the reset is lost.
		_ = g.sender.Send(rawtcp.Segment{Tuple: held.Tuple, Network: held.Network, Sequence: held.Sequence, Flags: rawtcp.RST})
		g.filter.discardSegment(held)
		return nil
	default:
		g.storeUnattachedLocked(held)
		return nil
	}
	if g.mode == config.GateNFQueue { // The eBPF filter has passed it already.
		held.verdict.Accept()
	}
	return nil
}

func (g *Gate) storeUnattachedLocked(held heldSegment) {
	if previous, ok := g.takeUnattachedLocked(held.Tuple); ok {
		g.filter.discardSegment(previous)
	}
	if len(g.unattached[0]) >= unattachedLimit {
		for _, expired := range g.unattached[1] {
			g.filter.discardSegment(expired)
		}
		g.unattached = [2]map[rawtcp.Tuple]heldSegment{{}, g.unattached[0]}
	}
	g.unattached[0][held.Tuple] = held
}

func (g *Gate) takeUnattachedLocked(tuple rawtcp.Tuple) (heldSegment, bool) {
	for _, generation := range g.unattached {
		if held, ok := generation[tuple]; ok {
			delete(generation, tuple)
			return held, true
		}
	}
	return heldSegment{}, false
}

// addFlow registers f, with the ACK that the kernel sent before the accept. If it
// sets f.earlySegments, no ACK is released before the first advanceWatermark.
func (g *Gate) addFlow(f *flow, parameters rawtcp.Parameters) (err error) {
	f.watermark.Store(f.firstReceiveSequence)
	f.dataWatermark.Store(f.firstReceiveSequence)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// Those of a restored flow did not reach its socket.
	f.earlySegments = slices.DeleteFunc(g.earlyInput.takeSegments(f.tuple), func(segment rawtcp.Segment) bool { return f.isRestored || !f.isOutOfOrder(segment) })
	if len(f.earlySegments) > 0 || f.isRestored {
		f.watermark.Store(f.firstReceiveSequence - 1)
	}
	if f.state, err = g.filter.addFlow(f, parameters); err != nil {
		return err
	}
	f.filter, f.releases, g.flows[f.tuple] = g.filter, &g.releases, f
	if held, ok := g.takeUnattachedLocked(f.tuple); ok && !f.isRestored && held.Sequence == f.firstSendSequence {
		f.holdSegment(held)
	} else if ok {
		g.filter.discardSegment(held)
	}
	return nil
}

// retireFlow reports that the watermark of f is final.
func (g *Gate) retireFlow(f *flow) {
	f.finalizeWatermark()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	f.conn = nil
	if g.closed = append(g.closed, f); len(g.closed) > closedFlowLimit {
		oldest := g.closed[0]
		g.closed[0], g.closed = nil, g.closed[1:]
		g.unlinkLocked(oldest)
		oldest.freeState()
	}
}

func (g *Gate) unlinkLocked(f *flow) {
	if g.flows[f.tuple] == f {
		delete(g.flows, f.tuple)
		g.filter.removeTuple(f.tuple)
	}
}
