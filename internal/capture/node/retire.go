package node

import (
	"fmt"
	"math"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
)

// startRetirement stops all writes. keepsWritable is as in transport.Request.
func (n *Node) startRetirement(keepsWritable bool) error {
	if !keepsWritable || n.store.GetStatus().Retiring {
		return n.store.Retire()
	}
	// Of two concurrent retirements, at least one sees the other.
	n.pendingRetirementCount.Add(1)
	defer n.pendingRetirementCount.Add(-1)
	machines := make(map[string]bool)
	var unavailable []string
	for _, reply := range n.statuses.CollectStatuses(n.listPeers(), record.BatchSet{}) {
		if reply.Err != nil || reply.Retiring || reply.IsRetirementPending || reply.HasFailedDisk || reply.Pressure == math.MaxUint8 {
			unavailable = append(unavailable, reply.Node.Name)
		} else {
			machines[reply.Node.Machine] = true
		}
	}
	if len(machines) < replica.CopyCount {
		return fmt.Errorf("retiring %q would leave capture nodes on %d machine, expected at least %d; retiring, unreachable, failed or full: %q",
			n.options.Self.Name, len(machines), replica.CopyCount, unavailable)
	}
	return n.store.Retire()
}
