package agent

import (
	"context"
	"time"

	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/protocol"
)

// FenceMachines precedes the removal of full machines, on the agent's metrics port. It returns, by name, their numbers of slots that may have
// the only copy of a visit's writes. If there is none, they grant no lease for Fence.Duration, so that the result stays true.
var FenceMachines = rpc.Method[Fence, map[string]int]{Path: "/v1/fence", Roles: []pki.Role{pki.RoleOperator}}

// Fence is the request of FenceMachines. A Duration of 0 ends an earlier one.
type Fence struct {
	DecoyNames []string      `json:"decoys"`
	Duration   time.Duration `json:"duration"`
}

func (l *leaseTable) fenceMachines(_ context.Context, _ string, request Fence) (counts map[string]int, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var members []*decoyState
	counts = map[string]int{}
	for _, name := range request.DecoyNames {
		if member := l.decoys[name]; member != nil && member.Tier == protocol.Full {
			if members = append(members, member); member.countOnlyCopiesLocked() > 0 {
				counts[name] = member.countOnlyCopiesLocked()
			}
		}
	}
	for _, member := range members {
		if member.fenceEndTime = (time.Time{}); len(counts) > 0 || request.Duration == 0 {
			continue
		}
		member.fenceEndTime = time.Now().Add(request.Duration)
		for target := range member.slots {
			if target.state == slotSpeculative {
				l.removeSlotLocked(target, errEvicted)
			}
		}
	}
	l.notifyLocked()
	return counts, nil
}

// countOnlyCopiesLocked includes the claimed slots of handoffs in progress. A host that cannot suspend takes no archive.
func (d *decoyState) countOnlyCopiesLocked() int {
	if !d.host.canSuspend {
		return d.stateCounts[slotClaimed] + d.stateCounts[slotIdle]
	}
	return max(d.countUnarchivedSlotsLocked(), d.stateCounts[slotClaimed])
}

func (d *decoyState) isFencedLocked() bool {
	return !d.fenceEndTime.IsZero() && time.Now().Before(d.fenceEndTime)
}
