package reader

import (
	"os"
	"sync"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// CheckLoss returns an error that wraps transport.ErrLost if the latest read of all
// nodes found batches with no copy left. Reads do not return that error themselves:
// unlike ErrIncomplete, it is no reason to wait and read again.
func (r *Reader) CheckLoss() error {
	return transport.NewLossError(max(r.lostCount.Load(), r.damagedCount.Load()))
}

// HasAcceptedLossAfter reports whether the reads so far have found that an operator accepted
// a loss after recordTime. Later records may then be missing without a gap or an error.
func (r *Reader) HasAcceptedLossAfter(recordTime time.Time) bool {
	r.acceptanceMutex.Lock()
	defer r.acceptanceMutex.Unlock()
	return r.acceptanceTime.After(recordTime)
}

func (r *Reader) addAcceptance(acceptanceTime time.Time) {
	r.acceptanceMutex.Lock()
	defer r.acceptanceMutex.Unlock()
	if acceptanceTime.After(r.acceptanceTime) {
		r.acceptanceTime = acceptanceTime
	}
}

// lossCheck counts the lost batches during one scan of the nodes of a cell. Running nodes report a
// count. For directories, it compares their manifests and indexes with their segments.
type lossCheck struct {
	// directories is empty for running nodes.
	directories []config.Capture
	reader      *Reader

	mutex                   sync.Mutex
	reportedCount           uint64
	expected, damaged, seen record.BatchSet
}

// startLossCheck reads the manifests first, because the nodes may be running.
func (r *Reader) startLossCheck(nodes []config.Capture, receipts map[string]record.BatchSet) *lossCheck {
	if !r.isOffline {
		return &lossCheck{reader: r}
	}
	merged := r.mergeManifests(nodes)
	for _, node := range nodes {
		merged.Expected.AddSet(receipts[node.Name])
	}
	return &lossCheck{reader: r, directories: nodes, expected: merged.ListExpected()}
}

// loadReceipts returns the batches that the directories of other cells name for each node.
func (r *Reader) loadReceipts(nodes []config.Capture) map[string]record.BatchSet {
	if !r.isOffline || len(groupByCell(nodes)) == 1 {
		return nil
	}
	receipts := map[string]record.BatchSet{}
	for _, node := range nodes {
		manifest, _ := store.LoadManifest(os.DirFS(node.Directory)) // The scan reports an unreadable directory.
		for name, receipt := range manifest.Receipts {
			receipts[name] = receipts[name].Union(receipt)
		}
	}
	return receipts
}

func (r *Reader) mergeManifests(nodes []config.Capture) (merged store.Manifest) {
	for _, node := range nodes {
		manifest, _ := store.LoadManifest(os.DirFS(node.Directory)) // The scan reports an unreadable directory.
		merged.Expected.AddSet(manifest.Expected)
		merged.Releases.AddHistory(manifest.Releases)
		r.addAcceptance(manifest.AcceptanceTime)
	}
	return merged
}

// wrapVisitor returns visitor with the callbacks of the check.
func (c *lossCheck) wrapVisitor(visitor segment.Visitor) segment.Visitor {
	wrapped := visitor
	wrapped.VisitAcceptance = c.reader.addAcceptance
	wrapped.VisitLoss = func(lostCount uint64) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.reportedCount = max(c.reportedCount, lostCount)
	}
	if len(c.directories) > 0 {
		wrapped.VisitDamage = func(batches record.BatchSet) { c.addBatches(&c.damaged, batches) }
		wrapped.VisitProgress = func(covered record.BatchSet) error {
			c.addBatches(&c.seen, covered)
			return visitor.ReportProgress(covered)
		}
	}
	return wrapped
}

func (c *lossCheck) addBatches(target *record.BatchSet, batches record.BatchSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target.AddSet(batches)
}

// hasSeenDamaged follows the scans. Unlike countUnseen, it does not excuse a released batch.
func (c *lossCheck) hasSeenDamaged(query segment.Query) bool {
	return c.damaged.Subtract(query.Exclude).Subtract(c.seen).IsEmpty()
}

// countUnseen follows the scans. It counts the batches that a manifest or an index lists and
// no directory has yielded, and those of them that an index lists.
func (c *lossCheck) countUnseen(query segment.Query) (unseenCount, damagedCount uint64) {
	damaged := c.damaged.Subtract(query.Exclude)
	unseen := c.expected.Union(damaged).Subtract(c.seen).Subtract(c.reader.mergeManifests(c.directories).Releases.ListReleased())
	return unseen.Len(), unseen.Intersect(damaged).Len()
}
