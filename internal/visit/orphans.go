package visit

import (
	"time"

	"decoysplice/internal/cluster/config"
)

// An owner that has lost a keeper, by a failure of the link or its own, cannot tell when the visit
// ends. Its record expires on time, since a member can bring that back. Its blobs become orphans,
// which count toward no quota, and yield their space to any other blob.

// orphanSet has the orphans of an owner.
type orphanSet struct {
	byName map[blobName]*orphan
	// queue is ordered by age, and also has those that have left byName.
	queue      []*orphan
	totalBytes int64
}

type orphan struct {
	name  blobName
	size  int64
	timer *time.Timer
}

func (e *entry) isInterruptedByRestart() bool {
	return e.isInterrupted || e.keeperCount > 0 && e.record.hasBlobs()
}

// markLoadedOrphansLocked takes each blob without a record for an orphan of the previous process.
func (d *Directory) markLoadedOrphansLocked() {
	for _, e := range d.entries {
		e.isInterrupted = e.isInterrupted || len(e.blobs) > 0 && !e.record.hasState()
	}
}

// orphanBlobLocked moves a blob from e to the orphans.
func (d *Directory) orphanBlobLocked(e *entry, id uint64) {
	added := &orphan{name: blobName{key: e.key, id: id}, size: e.blobs[id].syncedSize}
	delete(e.blobs, id)
	d.usage.updateEntry(e)
	added.timer = time.AfterFunc(config.VisitOutageLimit, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.trimOrphansLocked(func() bool { return d.orphans.byName[added.name] == added })
	})
	d.orphans.byName[added.name], d.orphans.queue = added, append(d.orphans.queue, added)
	d.orphans.totalBytes += fileOverhead + added.size
}

func (s *orphanSet) takeOrphan(name blobName) *orphan {
	taken := s.byName[name]
	if taken != nil {
		taken.timer.Stop()
		delete(s.byName, name)
		s.totalBytes -= fileOverhead + taken.size
	}
	if len(s.byName) == 0 {
		s.queue = nil
	}
	return taken
}

// trimOrphansLocked deletes the oldest orphan for as long as isExcessive reports true.
func (d *Directory) trimOrphansLocked(isExcessive func() bool) {
	for s := &d.orphans; len(s.queue) > 0 && isExcessive(); {
		oldest := s.queue[0]
		if s.queue = s.queue[1:]; s.byName[oldest.name] == oldest {
			d.removeFile(s.takeOrphan(oldest.name).name)
		}
	}
}

func (d *Directory) isOverLimitLocked() bool {
	return d.usage.totalBytes+d.orphans.totalBytes > d.usage.getNodeLimit()
}

// adoptOrphanLocked returns the blob with id to e, if it is an orphan, and starts a repair.
func (d *Directory) adoptOrphanLocked(e *entry, id uint64) {
	if adopted := d.orphans.takeOrphan(blobName{key: e.key, id: id}); adopted != nil {
		e.addBlob(id, newSyncedBlob(adopted.size))
		e.isInterrupted = true // The keeper may still be cut off.
		d.requestRepairLocked()
	}
}

// updateOrphansLocked follows each change of e's record or blobs.
func (d *Directory) updateOrphansLocked(e *entry) {
	if len(d.orphans.byName) == 0 {
		return
	}
	for _, named := range e.record.listBlobs() {
		d.adoptOrphanLocked(e, named.ID)
	}
	d.usage.updateEntry(e)
	d.trimOrphansLocked(d.isOverLimitLocked)
}
