package agent

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/containment/egress"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// Rate limits of one host's events, per second and in a burst. The two origins
// have separate limits, so that a flood from one does not hide the other.
const (
	hostEventRate, hostEventBurst = 200, 10_000
	slotEventRate, slotEventBurst = 2000, 20_000
)

// sinkholeSyncTimeout bounds how long a slow disk delays a reply of the sinkhole.
const sinkholeSyncTimeout = 250 * time.Millisecond

// egressReporter attributes and rate-limits the attempts of one host.
type egressReporter struct {
	table *leaseTable
	host  *hostState
	// hostEvents are observed by the agent; slotEvents are reported by the host.
	hostEvents, slotEvents *egress.Limiter
	// latestLeg has sent the latest command to a single slot. The table's mutex guards it.
	latestLeg *egress.Leg
}

func newEgressReporter(table *leaseTable, host *hostState, record func(event.Egress)) *egressReporter {
	return &egressReporter{
		table:      table,
		host:       host,
		hostEvents: egress.NewLimiter(hostEventRate, hostEventBurst, egress.AcceptAll(record)),
		slotEvents: egress.NewLimiter(slotEventRate, slotEventBurst, egress.AcceptAll(record)),
	}
}

// ReportBlocked records an attempt that arrived on the named interface.
func (a *Agent) ReportBlocked(interfaceName string, attempt event.Egress) {
	for _, host := range a.table.listHosts() {
		if host.Interface == interfaceName {
			host.egress.reportHostAttempt(attempt)
		}
	}
}

// ReportSinkholed records a request of source to the agent's sinkhole. It returns when
// the event is stored, since nobody could repeat it after a crash.
func (a *Agent) ReportSinkholed(source netip.Addr, attempt event.Egress) {
	for _, host := range a.table.listHosts() {
		if host.Address == source {
			host.egress.reportHostAttempt(attempt)
		}
	}
	if a.options.Spool != nil {
		ctx, cancel := context.WithTimeout(context.Background(), sinkholeSyncTimeout)
		defer cancel()
		_ = a.options.Spool.Sync(ctx) // The event is stored later.
	}
}

// reportHostAttempt names a session only if the host is a single slot. On other
// hosts, the packet did not come from a slot, which has no link to the agent.
func (r *egressReporter) reportHostAttempt(attempt event.Egress) {
	attempt.Decoy = r.host.Name
	if r.host.IsSingleSlot() {
		r.table.mutex.Lock()
		attempt.Decoy, attempt.SessionID = r.host.Decoys[0].Name, r.host.lastSessionID
		if r.latestLeg != nil && r.latestLeg.GetSessionID() == attempt.SessionID {
			attempt = r.latestLeg.AttributeAttempt(attempt)
		}
		r.table.mutex.Unlock()
	}
	r.hostEvents.Report(attempt)
}

// reportSlotAttempt takes an untrusted event, which may name only a present or
// former decoy of its own host.
func (r *egressReporter) reportSlotAttempt(attempt event.Egress) error {
	if _, isOwn := r.host.decoyNames.Load(attempt.Decoy); !isOwn {
		return fmt.Errorf("host %s reported an event of decoy %.64q", r.host.Name, attempt.Decoy)
	}
	attempt.Detail = exactjson.DecodeText(attempt.Detail)
	r.slotEvents.Report(attempt)
	return nil
}

// attributeEgress precedes each write. The connections of a visit share an external
// host, whose egress belongs to the one that sent the latest command.
func (c *leasedConn) attributeEgress(inputs []protocol.Message) {
	c.replay.ObserveInputs(inputs)
	if host := c.lease.slot.decoy.host; host.IsSingleSlot() && egress.HasCommand(inputs) {
		c.table.mutex.Lock()
		defer c.table.mutex.Unlock()
		host.lastSessionID, host.egress.latestLeg = c.replay.GetSessionID(), c.replay
	}
}
