package steer

import (
	"context"
	"log/slog"

	"github.com/google/nftables"

	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
)

// A flow can move, or its proxy restart, while a switch is stopped or cut off. That switch sends it
// to its former owner, whose kernel answers with a reset. So a reset without a socket passes only
// after the switch has asked for the flow's owner, and never while its process does not run.
const resetQueueNumber = 0x5c03

// addResetRules precedes addFenceRules, which drops the reset of a former owner.
func addResetRules(table *nftrule.Table) {
	priority := nftables.ChainPriorityRef(*nftables.ChainPriorityRaw - 1)
	chain := table.AddChain(nftables.Chain{Name: "check_reset", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: priority})
	// The reset of a socket, or for a SYN, has the ACK flag too.
	chain.AddRule(matchTCP, loadTCPFlags, nftrule.MatchValue(byte(rawtcp.RST)), matchTunnelInput, rawtcp.Enqueue(resetQueueNumber))
}

func (s *flowSwitch) checkResets(ctx context.Context, packets []heldPacket) {
	for index, held := range packets { // They are replies.
		packets[index].flow = Flow{Source: held.flow.Target, Target: held.flow.Source}
	}
	flows, entryMarks := listHeldFlows(packets), map[Flow]uint32{}
	for _, flow := range flows {
		entryMarks[flow], _ = readFlowMark(flow) // A flow without an entry needs no correction.
	}
	marks, scopes := s.findOwnerMarks(ctx, flows)
	for flow, mark := range marks {
		// The entry's proxy has answered without a better claim. The entry may be that of an
		// earlier connection with the same ports, so its epoch says nothing.
		var staleMark uint32
		if scopes[flow] == searchedAll && getOwnerMark(entryMarks[flow]) != getOwnerMark(mark) {
			staleMark = entryMarks[flow]
		}
		if err := s.replaceOwner(flow, mark, staleMark); err != nil {
			slog.Warn("a former owner may reset a flow", "error", err)
		}
	}
	for _, held := range packets {
		if scopes[held.flow] == searchedSome { // A silent proxy must not hold up the resets of a lost one.
			held.verdict.Drop()
		} else {
			held.verdict.Accept()
		}
	}
}
