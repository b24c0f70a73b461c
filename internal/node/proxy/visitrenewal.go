package proxy

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/link"
	"decoysplice/internal/visit"
)

// renewalsPerTTL is the number of renewals of a slot within return_ttl.
const renewalsPerTTL = 4

// slotRenewer keeps a visit's slot from expiring under a connection that has no lease in it.
type slotRenewer struct {
	start   sync.Once
	changed chan struct{}
}

func (c *connection) wakeRenewer(member *visit.Member) {
	renewer := &c.visit.renewer
	renewer.start.Do(func() {
		renewer.changed = make(chan struct{}, 1)
		go c.renewSlots(member)
	})
	select {
	case renewer.changed <- struct{}{}:
	default:
	}
}

// renewSlots ends with a renewal, so that the slot lasts as long as the visit's record.
func (c *connection) renewSlots(member *visit.Member) {
	renewals := time.NewTicker(c.getRenewalInterval())
	defer renewals.Stop()
	var previous visit.State
	isWritten := func(state visit.State) bool { return state.IsWritten() || !c.hasKnownReaders() } // Its base may be under way.
	for isMember := true; isMember; {
		isDue := true
		select {
		case <-c.visit.renewer.changed:
			isDue = false
		case <-renewals.C:
		case <-member.Done():
			isMember = false
		}
		status := member.GetStatus()
		if !status.HasSlot() || status.IsFenced || !isDue && (status.IsPending || status.Slot == previous.Slot && isWritten(status.State) == isWritten(previous)) {
			continue
		}
		renewals.Reset(c.getRenewalInterval())
		action := link.SlotRenewUnwritten
		if isWritten(status.State) {
			action = link.SlotRenew
		}
		switch err := c.changeSlot(member, status.Slot, action); {
		case err == nil:
			member.KeepVisit()
		case errors.Is(err, visit.ErrSlotGone) && isMember:
			member.RemoveSlot(status.Slot, true)
		}
		if isOwn := previous.Slot.SessionID == c.binding.SessionID; isOwn && previous.Slot != status.Slot && !status.IsPending {
			_ = c.changeSlot(member, previous.Slot, link.SlotDiscard) // Otherwise it expires.
		}
		previous = status.State
	}
}

// confirmSlot renews a written slot. It waits for an agent that is silent or restarts, as a login does.
func (c *connection) confirmSlot(slot visit.Slot) error {
	const retryInterval = 250 * time.Millisecond
	ctx, cancel := context.WithTimeout(c.server.moves.ctx, c.getVisitTimeout())
	defer cancel()
	for {
		err := c.server.decoys.ChangeSlot(ctx, c.binding, slot, link.SlotRenew)
		if err == nil || errors.Is(err, visit.ErrSlotGone) || !sleep.For(ctx, retryInterval) {
			return err
		}
	}
}

func (c *connection) changeSlot(member *visit.Member, slot visit.Slot, action link.SlotAction) error {
	ctx, cancel := context.WithTimeout(context.Background(), c.getVisitTimeout())
	defer cancel()
	return c.server.decoys.ChangeSlot(ctx, member.GetBinding(), slot, action)
}

// getRenewalInterval follows a change of return_ttl, as the agents do.
func (c *connection) getRenewalInterval() time.Duration {
	const minimum = 100 * time.Millisecond
	return max(cmp.Or(c.server.settings.Load().deployment.ReturnTTL, c.settings.deployment.ReturnTTL)/renewalsPerTTL, minimum)
}
