package visit

import (
	"net/netip"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
)

const (
	// fileOverhead is what a blob counts for beyond its size.
	fileOverhead = 4 << 10
	// smallLogSize is the size up to which a log or an archive may use the part of an owner's space that others may not.
	smallLogSize = 1 << 20
)

// usage counts the bytes of an owner's blobs and of the tails of its logs.
//
// The space that an owner reports is less than it accepts. The difference takes the deltas
// that were under way, the copies that a merge or a new archive briefly adds, and repairs.
type usage struct {
	limits config.VisitStorage
	// capacity is the latest result of blobDisk.measureCapacity.
	capacity    int64
	totalBytes  int64
	sourceBytes map[netip.Addr]int64
}

// SetLimits applies to further writes.
func (d *Directory) SetLimits(limits config.VisitStorage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.usage.limits = limits
}

// CountStoredBytes returns the size of the owner's copies of logs and archives.
func (d *Directory) CountStoredBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.usage.totalBytes
}

func (d *Directory) countDirtyVisits() (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, e := range d.entries {
		if e.record.IsDirty() && e.record.HasSlot() {
			count++
		}
	}
	return count
}

// RegisterMetrics adds the gauges of an owner's storage.
func (d *Directory) RegisterMetrics(registry *monitor.Monitor, isOwner func() bool) {
	registry.AddGauge("visit_stored_bytes", "Size of the node's copies of visits' logs and archives.", func() float64 { return float64(d.CountStoredBytes()) })
	registry.AddGauge("visit_storage_limit_bytes", "Size that those copies may reach.", func() float64 {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return float64(d.usage.getNodeLimit())
	})
	registry.AddGauge("visits_unarchived", "Visits of which the node is an owner, and whose slot has the only copy of a write.", func() float64 { return float64(d.countDirtyVisits()) })
	registry.AddGaugeSet("visits_with_one_copy", "Visits of which the node is an owner, by the decoy that has the only copy of a write.", "decoy", d.countOnlyCopies)
	registry.AddFlag("visit_owner_recovering", "1 until the node has caught up from the other owners of its visits, and their files have two copies.", func() bool { return isOwner() && d.IsRecovering() })
}

// updateEntry follows each change of e's record or blobs.
func (u *usage) updateEntry(e *entry) {
	size := int64(len(e.record.Log.Tail) + len(e.record.Changes.Log.Tail) + len(e.record.Identity.Role))
	for _, stored := range e.blobs {
		size += fileOverhead + stored.size
	}
	if size == e.storedBytes {
		return
	}
	source := fairshare.GetSourceKey(e.key.Source)
	u.totalBytes += size - e.storedBytes
	if u.sourceBytes[source] += size - e.storedBytes; u.sourceBytes[source] == 0 {
		delete(u.sourceBytes, source)
	}
	e.storedBytes = size
}

func (u *usage) getNodeLimit() int64 { return min(u.limits.NodeMiB<<20, u.capacity) }

// getRemainingBytes returns the size of the further deltas or changes that e may confirm.
func (u *usage) getRemainingBytes(e *entry) int64 {
	return u.getFreeBytes(e, max(e.record.Log.getSize(), e.record.Archive.Size+e.record.Changes.Log.getSize()), 0)
}

// getArchiveLimit returns the size up to which an archive may replace all that the owner stores for e.
func (u *usage) getArchiveLimit(e *entry) int64 { return u.getFreeBytes(e, 0, e.storedBytes) }

// getFreeBytes returns by how much e may grow from size, if freedBytes of its stored bytes do not count.
func (u *usage) getFreeBytes(e *entry, size, freedBytes int64) int64 {
	nodeLimit, totalBytes := u.getNodeLimit(), u.totalBytes-freedBytes
	nodeBytes := max(nodeLimit/4*3-totalBytes, min(smallLogSize-size, nodeLimit/8*7-totalBytes))
	sourceBytes := u.limits.SourceMiB<<20 - u.sourceBytes[fairshare.GetSourceKey(e.key.Source)] + freedBytes
	return max(min(u.limits.VisitMiB<<20-size, sourceBytes, nodeBytes), 0)
}

// canGrow reports whether a blob of e may grow from size by addedBytes.
func (u *usage) canGrow(e *entry, size, addedBytes int64) bool {
	const pendingBytes = 64 << 20
	blobLimit := u.limits.VisitMiB<<20 + pendingBytes
	return size+addedBytes <= blobLimit && e.storedBytes+addedBytes <= 3*blobLimit && u.totalBytes+addedBytes <= u.getNodeLimit() &&
		u.sourceBytes[fairshare.GetSourceKey(e.key.Source)]+addedBytes <= u.limits.SourceMiB<<20+2*blobLimit
}
