package node

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// outageIntervalCount is how many repair intervals a witness may be
// unreachable before its copies are replaced. It lets a restart pass.
const outageIntervalCount = 5

// repairer keeps each of a node's batches on another machine. It compares
// holdings and ignores how a copy went missing, so one mechanism covers dead
// nodes, old disks, corruption and writers that died between their two sends.
//
// Each stored batch is in recent, in unconfirmed or with a witness.
type repairer struct {
	node *Node
	// recent waits for one pass, while its writer may still be sending the other copy.
	recent      record.BatchSet
	unconfirmed record.BatchSet
	witnesses   map[config.Node]*witness
	// releases names the released batches of a retiring node to the remaining ones.
	releases releaseAnnouncer
}

// witness is a node on another machine that has confirmed copies. They stay
// confirmed while its incarnation and its count of corrupt batches are unchanged.
type witness struct {
	incarnation, corruptCount uint64
	batches                   record.BatchSet
	contactTime               time.Time
}

func newRepairer(node *Node) *repairer {
	return &repairer{node: node, witnesses: make(map[config.Node]*witness)}
}

func (r *repairer) run(ctx context.Context) {
	for running := true; running; running = sleep.For(ctx, r.node.options.RepairInterval) {
		r.runPass(ctx)
	}
}

func (r *repairer) runPass(ctx context.Context) {
	n := r.node
	pass := n.startedPass.Add(1)
	peers := n.listPeers()
	r.unconfirmed.AddSet(r.recent)
	r.recent = n.store.TakeAddedBatches()

	var result census
	var clean bool
	if isRetiring := n.store.GetStatus().Retiring; isRetiring || n.store.CheckVolume() != nil {
		result = n.takeCensus(peers, n.store.SelectServed(n.store.GetInventory()), nil, true)
		clean = result.missing.IsEmpty()
		n.drained.Store(isRetiring && clean && r.releases.sendReleases(ctx, n))
	} else {
		peers = slices.DeleteFunc(peers, func(peer config.Node) bool { return peer.Machine == n.options.Self.Machine })
		// The witnesses usually hold the new batches too, so one request serves both purposes.
		replies := n.statuses.CollectStatuses(r.listContacts(peers), n.store.SelectServed(r.unconfirmed))
		reachable := r.checkWitnesses(replies, peers)
		result = n.takeCensus(peers, n.store.SelectServed(r.unconfirmed), replies, false)
		r.recordWitnesses(result)
		n.auditor.mergeReplies(result.replies) // Announcements reach one node of each machine.
		clean = reachable && result.missing.IsEmpty()
	}
	n.underReplicatedCount.Store(result.missing.Len())
	if clean {
		if !r.recent.IsEmpty() {
			pass--
		}
		n.cleanPass.Store(pass)
	}
	n.restoreCopies(ctx, result)
}

// listContacts returns the witnesses and the nearest peers. A peer that holds no
// copy still learns the batches' ids, and so can report the loss of both copies.
func (r *repairer) listContacts(peers []config.Node) []config.Node {
	const nearestCount = 4
	contacts := slices.Collect(maps.Keys(r.witnesses))
	for _, peer := range peers[:min(nearestCount, len(peers))] {
		if r.witnesses[peer] == nil && !r.unconfirmed.IsEmpty() {
			contacts = append(contacts, peer)
		}
	}
	return contacts
}

// checkWitnesses moves the batches of each witness that may have lost data
// back to unconfirmed. It reports whether all remaining witnesses replied.
func (r *repairer) checkWitnesses(replies []transport.StatusReply, peers []config.Node) bool {
	reachable := true
	for _, reply := range replies {
		known, listed := r.witnesses[reply.Node], slices.Contains(peers, reply.Node)
		switch {
		case known == nil:
		case listed && reply.Err == nil && !reply.HasFailedDisk && reply.Incarnation == known.incarnation && reply.CorruptCount == known.corruptCount:
			known.contactTime = time.Now()
		case listed && reply.Err != nil && time.Since(known.contactTime) < outageIntervalCount*r.node.options.RepairInterval:
			reachable = false
		default:
			r.unconfirmed.AddSet(known.batches)
			delete(r.witnesses, reply.Node)
		}
	}
	return reachable
}

func (r *repairer) recordWitnesses(result census) {
	r.unconfirmed = result.missing.Clone()
	for _, reply := range result.replies {
		if reply.Held.IsEmpty() {
			continue
		}
		if r.witnesses[reply.Node] == nil {
			r.witnesses[reply.Node] = &witness{incarnation: reply.Incarnation, corruptCount: reply.CorruptCount, contactTime: time.Now()}
		}
		r.witnesses[reply.Node].batches.AddSet(reply.Held)
	}
}

// census is what the peers hold of a set of batches.
type census struct {
	// replies is in the order of the ring, nearest first.
	replies       []transport.StatusReply
	heldByMachine map[string]record.BatchSet
	// missing holds the batches that are on fewer than two machines.
	missing record.BatchSet
}

// takeCensus asks peers, a few at a time, until all batches are accounted for,
// unless the replies in known already account for them. If retiring is true,
// copies on retiring nodes, the local ones too, do not count. Those on a failed disk never do.
func (n *Node) takeCensus(peers []config.Node, batches record.BatchSet, known []transport.StatusReply, retiring bool) census {
	result := census{heldByMachine: make(map[string]record.BatchSet), missing: batches}
	if !retiring {
		result.heldByMachine[n.options.Self.Machine] = batches
	}
	addReplies := func(replies []transport.StatusReply) {
		for _, reply := range replies {
			if reply.Err != nil {
				n.censusWarnings.Do(func() { slog.Warn("a peer's copies cannot be counted", "peer", reply.Node.Name, "error", reply.Err) })
			} else if !reply.HasFailedDisk && slices.Contains(peers, reply.Node) && (!retiring || !reply.Retiring) {
				result.addReply(reply)
			}
		}
	}
	addReplies(known)
	if len(known) > 0 && !result.missing.IsEmpty() {
		return n.takeCensus(peers, batches, nil, retiring)
	}
	for wave := range slices.Chunk(peers, 2*replica.SubsetSize) {
		if !result.missing.IsEmpty() {
			addReplies(n.statuses.CollectStatuses(wave, result.missing))
		}
	}
	return result
}

func (c *census) addReply(reply transport.StatusReply) {
	c.replies = append(c.replies, reply)
	for machine, held := range c.heldByMachine {
		if machine != reply.Node.Machine {
			c.missing = c.missing.Subtract(reply.Held.Intersect(held))
		}
	}
	held := c.heldByMachine[reply.Node.Machine]
	held.AddSet(reply.Held)
	c.heldByMachine[reply.Node.Machine] = held
}
