package steer

import (
	"context"
	"log/slog"

	"github.com/google/nftables"

	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
)

// With several switches, a flow can move while one of them is stopped or cut off. That one sends it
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
	marks, scopes := s.findOwnerMarks(ctx, listHeldFlows(packets))
	for flow, mark := range marks {
		if err := s.correctOwner(flow, mark); err != nil {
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
