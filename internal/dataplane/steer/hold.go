package steer

import (
	"slices"
	"sync"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
)

// A Linux client retransmits after about 0.2, 0.6 and 1.4 s, so a segment that goes to a failed
// proxy can stall its session for much longer than the takeover. The switch therefore holds the
// segments of a proxy that misses probes, until their flow is claimed or the proxy answers.
const (
	holdQueueNumber = 0x5c04
	// holdTimeout is enforced by the kernel, so a switch that stops holds nothing for longer.
	holdTimeout = 2500 * time.Millisecond
	// Past heldPacketLimit, segments go to the silent proxy.
	heldPacketLimit = 16384
	// releaseDelay lets the claim's answer start the session before its segments arrive.
	releaseDelay = 5 * time.Millisecond
)

func buildHeldProxies() *nftables.Set {
	return &nftables.Set{Name: "held_proxies", Dynamic: true, HasTimeout: true, Timeout: holdTimeout, Size: 1 << 16, KeyType: nftables.TypeMark}
}

// addHoldRule marks a segment for its owner, to which it goes if it is accepted and not repeated.
func addHoldRule(steer nftrule.Chain, set *nftables.Set) {
	steer.AddRule(loadOwnerMark(nftrule.Register), nftrule.Clause{&expr.Lookup{SourceRegister: nftrule.Register, SetName: set.Name, SetID: set.ID}},
		matchSYN(false), loadOwnerMark(nftrule.Register), storePacketMark, rawtcp.EnqueueIfOpen(holdQueueNumber))
}

// packetHold has the segments of the hold queue.
type packetHold struct {
	// startTimes has each proxy that is suspect. The switch's mutex guards it.
	startTimes map[peer]time.Time

	mutex   sync.Mutex
	packets []heldPacket
}

func (h *packetHold) addPacket(segment rawtcp.Segment, verdict rawtcp.Verdict) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.packets) == heldPacketLimit {
		verdict.Accept()
		return
	}
	h.packets = append(h.packets, heldPacket{Flow{Source: segment.Source, Target: segment.Destination}, verdict})
}

// repeatPackets passes the selected packets to the rules again, which may return them.
func (h *packetHold) repeatPackets(isSelected func(Flow) bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.packets = slices.DeleteFunc(h.packets, func(held heldPacket) bool {
		if !isSelected(held.flow) {
			return false
		}
		held.verdict.Repeat(0)
		return true
	})
}

func (h *packetHold) releaseFlows(flows []Flow) {
	isClaimed := NewFlowSet(flows)
	time.AfterFunc(releaseDelay, func() { h.repeatPackets(func(flow Flow) bool { return isClaimed[flow] }) })
}

// setSuspects holds the segments of each proxy for the first holdTimeout in which it is among suspects.
func (h *packetHold) setSuspects(table *nftrule.Table, suspects []peer) (err error) {
	var added, removed [][]byte
	next, hasActiveHold := map[peer]time.Time{}, false
	for _, suspect := range suspects {
		startTime, isKnown := h.startTimes[suspect]
		if !isKnown {
			startTime, added = time.Now(), append(added, suspect.encodeMark())
		}
		next[suspect], hasActiveHold = startTime, hasActiveHold || time.Since(startTime) < holdTimeout
	}
	for former := range h.startTimes {
		if !slices.Contains(suspects, former) {
			removed = append(removed, former.encodeMark())
		}
	}
	if h.startTimes = next; len(added)+len(removed) > 0 {
		err = table.SwapKeys(buildHeldProxies(), added, removed)
	}
	if len(removed) > 0 || !hasActiveHold {
		h.repeatPackets(func(Flow) bool { return true })
	}
	return err
}
