package checker

import (
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// proxyPeriod is a period of one deliveryMargin on a proxy.
type proxyPeriod struct {
	proxy string
	start time.Duration
}

// findCongestion returns the periods in which a command took longer than
// deliveryMargin from its client to an idle cheap decoy without a fault. In those,
// a journal does not show when a reply reached the proxy.
func (c *checker) findCongestion() map[proxyPeriod]bool {
	periods := map[proxyPeriod]bool{}
	for _, s := range c.sessions {
		t := s.getMainTrace()
		for _, l := range t.legs {
			for _, command := range t.commands[:min(len(t.commands), len(l.Commands))] {
				delay := c.measureDelivery(t, l, command)
				if delay <= deliveryMargin || c.isLegFaulted(t, l) {
					continue
				}
				for start := command.SendTime.Truncate(deliveryMargin); start < command.SendTime+delay; start += deliveryMargin {
					periods[proxyPeriod{t.log.proxy, start}] = true
				}
			}
		}
	}
	return periods
}

// measureDelivery returns how long command took to reach l, or 0 if the proxy may
// have held it on purpose.
func (c *checker) measureDelivery(t *trace, l *leg, command *command) time.Duration {
	ownerCount := t.log.countOwnersAt(command.Exchange)
	isOwner := ownerCount > 0 && t.findLeg(t.log.owners[ownerCount-1].record) == l
	// A voter may get ordinary commands, and the start of a script, just before its vote.
	if command.step.Script != "" || !command.step.Risky && !isOwner {
		return 0
	}
	idleTime := l.OpenTime
	if command.index > 0 {
		previous := l.Commands[command.index-1]
		idleTime = previous.InputTime + previous.ServiceTime
	}
	if l.Tier != workload.RoleCheap || command.Kind != history.KindCommand || command.step.Escalate ||
		c.clocks.convertTime(t, l.host, command.SendTime, idleTime) > command.SendTime {
		return 0
	}
	return c.clocks.convertTime(t, l.host, command.SendTime, l.Commands[command.index].InputTime) - command.SendTime
}

// isCongested reports whether the proxy of t was congested during the vote on command.
func (c *checker) isCongested(t *trace, command *command) bool {
	for start := command.SendTime.Truncate(deliveryMargin); start < command.SendTime+command.Latency; start += deliveryMargin {
		if c.congestion[proxyPeriod{t.log.proxy, start}] {
			return true
		}
	}
	return false
}
