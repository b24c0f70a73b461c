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
	"decoysplice/internal/node/agent/archiveschedule"
	"decoysplice/internal/protocol"
)

// The agent outlives the proxies of a slot's connections. It has no access to the owners of other
// visits, so it asks a proxy to check each visit and to move its snapshot. It never reads one.

// archiveState is the part of a slot that the table's mutex guards for its archive.
type archiveState struct {
	archiveschedule.Schedule
	timer *time.Timer
	// jobCount makes successive jobs go to different proxies.
	jobCount uint64
	// transferCount counts the snapshots that proxies are reading over a working connection.
	transferCount int
}

// recordUseLocked follows each event after which the visit of target may be dirty.
func (l *leaseTable) recordUseLocked(target *slot) {
	target.archive.RecordUse(time.Now())
	l.scheduleArchiveLocked(target)
}

// scheduleArchiveLocked follows a change of the schedule of target.
func (l *leaseTable) scheduleArchiveLocked(target *slot) {
	archive := &target.archive
	switch delay := time.Until(archive.GetDueTime()); {
	case !target.isRetained:
	case archive.timer != nil:
		archive.timer.Reset(delay)
	default:
		archive.timer = time.AfterFunc(delay, func() { l.sendArchiveJob(target) })
		context.AfterFunc(target.ctx, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			archive.timer.Stop()
		})
	}
}

func (l *leaseTable) sendArchiveJob(target *slot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if target.ctx.Err() != nil {
		return
	}
	archive, host := &target.archive, target.decoy.host
	job, isDue := archive.TakeJob(time.Now(), target.state != slotIdle)
	if isDue && archive.transferCount == 0 && host.canSuspend && host.isServingLocked() {
		job.Slot, job.Key = target.name, target.key
		archive.jobCount++
		go l.sendJob(target.id+archive.jobCount, job)
	}
	l.scheduleArchiveLocked(target)
}

// recordArchiveResultLocked applies link.SlotConfirmArchive or link.SlotFailArchive.
func (l *leaseTable) recordArchiveResultLocked(target *slot, request link.OpenRequest) {
	if request.SlotAction == link.SlotConfirmArchive {
		target.archive.RecordConfirmation(time.Now(), request.Ticket, target.state != slotIdle)
	} else {
		target.archive.RecordFailure(time.Now(), request.Ticket, request.MinSpace)
	}
	l.scheduleArchiveLocked(target)
}

func (d *decoyState) countUnarchivedSlotsLocked() (count int) {
	if d.Tier != protocol.Full {
		return 0
	}
	for _, slots := range []iter.Seq[*slot]{maps.Keys(d.slots), maps.Values(d.host.suspendedSlots)} {
		for target := range slots {
			if target.decoy == d && target.isRetained && (target.state != slotIdle || d.host.canSuspend && !target.archive.IsConfirmed()) {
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

// sendJob uses the connected proxy that rotation selects. It drops job if none is connected.
func (s *archiverSet) sendJob(rotation uint64, job link.ArchiveJob) {
	s.mutex.Lock()
	connected := slices.DeleteFunc(slices.Clone(s.controls), func(control *link.Control) bool { return control.GetConnectionContext().Err() != nil })
	s.mutex.Unlock()
	if len(connected) > 0 {
		connected[rotation%uint64(len(connected))].Send(link.FrameArchiveJob, job)
	}
}

// openSnapshot serves link.TransferSnapshot. It takes no lease, and so neither renews nor resumes the slot.
// connectionContext ends with the requester's connection, long before the leg's ctx does.
func (l *leaseTable) openSnapshot(ctx, connectionContext context.Context, request link.OpenRequest) (protocol.Conn, error) {
	client, slotID, err := l.beginTransfer(ctx, connectionContext, request)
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

// beginTransfer counts a transfer until either context ends.
func (l *leaseTable) beginTransfer(ctx, connectionContext context.Context, request link.OpenRequest) (_ *link.Client, slotID uint64, _ error) {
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
	client := bundled.client.Load()
	if client == nil || !host.isServingLocked() {
		return nil, 0, fmt.Errorf("%s: %w", host.Name, link.ErrHostNotReady)
	}
	target.archive.transferCount++
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(connectionContext, cancel)
	context.AfterFunc(ctx, func() {
		stop()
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
