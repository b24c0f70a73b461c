package agent

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// The agent knows when a slot is idle, and outlives the proxies of its connections. It has no access to
// the owners of other visits, so it asks a proxy to move each snapshot. It never reads one.

// scheduleArchiveLocked follows a change of the dueTime of target.
func (l *leaseTable) scheduleArchiveLocked(target *slot) {
	if target.archiveTimer != nil {
		target.archiveTimer.Reset(time.Until(target.archive.dueTime))
		return
	}
	target.archiveTimer = time.AfterFunc(time.Until(target.archive.dueTime), func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if target.isReplaceable || !target.decoy.host.canSuspend {
			target.archive.endIdlePeriod()
		}
		if !target.archive.isPending() {
			return
		}
		if send := l.selectArchiver(); target.archive.takeJob(time.Now(), send != nil && target.decoy.host.isServingLocked()) {
			go send(link.ArchiveJob{Slot: target.name, Key: target.key, Ticket: target.archive.ticket})
		}
		l.scheduleArchiveLocked(target)
	})
}

func (d *decoyState) countUnarchivedSlotsLocked() (count int) {
	if d.Tier != protocol.Full {
		return 0
	}
	for _, slots := range []iter.Seq[*slot]{maps.Keys(d.slots), maps.Values(d.host.suspendedSlots)} {
		for target := range slots {
			if target.decoy == d && target.isRetained && !target.isReplaceable && (target.state != slotIdle || target.archive.isPending()) {
				count++
			}
		}
	}
	return count
}

// archiverSet holds the links of the proxies that accept jobs. It is safe for concurrent use.
type archiverSet struct {
	mutex    sync.Mutex
	controls []*link.Control
}

// addProxy applies until ctx ends.
func (s *archiverSet) addProxy(ctx context.Context, control *link.Control) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.controls = append(s.controls, control)
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.controls = slices.DeleteFunc(s.controls, func(other *link.Control) bool { return other == control })
	})
}

// selectProxy takes turns among those that are connected. It returns nil if none is.
func (s *archiverSet) selectProxy() (send func(link.ArchiveJob)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.controls, func(control *link.Control) bool { return control.GetConnectionContext().Err() == nil })
	if index < 0 {
		return nil
	}
	selected := s.controls[index]
	s.controls = append(slices.Delete(s.controls, index, index+1), selected)
	return func(job link.ArchiveJob) { selected.Send(link.FrameArchiveJob, job) }
}

// openSnapshot serves link.TransferSnapshot. It takes no lease, and so neither renews nor resumes the slot.
func (l *leaseTable) openSnapshot(ctx context.Context, request link.OpenRequest) (protocol.Conn, error) {
	client, slotID, err := l.beginTransfer(ctx, request)
	if err != nil {
		return nil, err
	}
	request.SlotID = slotID
	leg, err := client.Open(ctx, request)
	if err != nil {
		return nil, err
	}
	return leg, nil
}

// beginTransfer counts a transfer until ctx ends.
func (l *leaseTable) beginTransfer(ctx context.Context, request link.OpenRequest) (_ *link.Client, slotID uint64, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target, err := l.findSlotLocked(request)
	if err != nil {
		return nil, 0, err
	}
	host := target.decoy.host
	bundled, isBundled := host.backend.(*bundledBackend)
	if !isBundled {
		return nil, 0, errors.ErrUnsupported
	}
	if target.state != slotIdle && request.IdleSession == (link.Ownership{}) {
		return nil, 0, link.ErrSlotInUse
	}
	client := bundled.client.Load()
	if client == nil || !host.isServingLocked() {
		return nil, 0, fmt.Errorf("%s: %w", host.Name, link.ErrHostNotReady)
	}
	target.archive.transferCount++
	context.AfterFunc(ctx, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		target.archive.transferCount--
	})
	return client, target.id, nil
}

// checkRestoreLocked leaves three quarters of a decoy's sessions to escalations, however many visits return at once.
func (d *decoyState) checkRestoreLocked() error {
	const restoreDivisor = 4
	switch {
	case !d.host.canSuspend:
		return fmt.Errorf("host %s restores no snapshot", d.host.Name)
	case d.restoreCount >= max(d.getSlotLimit()/restoreDivisor, 1):
		return link.ErrRestoreQueued
	}
	return nil
}

// countRestoreLocked applies until held ends.
func (l *leaseTable) countRestoreLocked(held *lease) {
	held.slot.decoy.restoreCount++
	context.AfterFunc(held.ctx, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		held.slot.decoy.restoreCount--
	})
}
