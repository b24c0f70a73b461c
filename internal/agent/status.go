package agent

import (
	"context"
	"reflect"
	"time"

	"decoysplice/internal/agent/link"
)

// statusInterval is the period in which loads are compared, and the time for
// which their report waits for another frame's packet.
const statusInterval = 250 * time.Millisecond

// sendStatus reports changes to one proxy until ctx ends: those of loads
// periodically, and others at once. An idle agent sends nothing.
func (l *leaseTable) sendStatus(ctx context.Context, control *link.Control) {
	reported := map[link.ReturnKey]*slot{}
	var previous link.Status
	for delay := time.Duration(0); ; {
		status, changed := l.buildStatus(reported)
		if !reflect.DeepEqual(status, previous) {
			control.SendWithin(delay, link.FrameStatus, status)
		}
		previous = status
		select {
		case <-ctx.Done():
			return
		case <-changed:
			delay = 0
		case <-time.After(statusInterval):
			delay = statusInterval
		}
	}
}

// buildStatus returns the next report for a proxy that knows the retained slots
// in reported, and updates reported. The channel is closed at the next change.
func (l *leaseTable) buildStatus(reported map[link.ReturnKey]*slot) (link.Status, <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := link.Status{Loads: make(map[string]link.Load, len(l.decoys))}
	for name, member := range l.decoys {
		if member.host.contained && member.host.ready {
			status.Loads[name] = member.getLoadLocked()
		}
	}
	for key, known := range reported {
		if l.retained[key] != known {
			delete(reported, key)
			status.Released = append(status.Released, key)
		}
	}
	for key, target := range l.retained {
		if reported[key] == nil {
			reported[key] = target
			status.Retained = append(status.Retained, link.Retention{Key: key, Decoy: target.decoy.Name})
		}
	}
	return status, l.changed
}

func (d *decoyState) getLoadLocked() link.Load {
	load := link.Load{SessionCount: len(d.leases), ClaimedCount: len(d.leases) - len(d.speculative), IdleCount: len(d.idle)}
	if d.host.IsSingleSlot() {
		// One occupant leaves no capacity for another attacker.
		for _, count := range []*int{&load.SessionCount, &load.ClaimedCount, &load.IdleCount} {
			*count = min(*count, 1) * d.GetSessionLimit()
		}
	}
	return load
}
