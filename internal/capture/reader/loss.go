package reader

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
)

// CheckLoss returns an error that wraps transport.ErrLost if the latest read of all
// nodes found batches with no copy left. Reads do not return that error themselves:
// unlike ErrIncomplete, it is no reason to wait and read again.
func (r *Reader) CheckLoss() error { return transport.NewLossError(r.lostCount.Load()) }

// lossCheck counts the lost batches during one scan of all nodes. Running nodes
// report a count. For directories, it compares their manifests with their segments.
type lossCheck struct {
	mutex          sync.Mutex
	reportedCount  uint64
	expected, seen record.BatchSet
}

// startLossCheck reads the manifests first, because the nodes may be running.
func (r *Reader) startLossCheck() *lossCheck {
	var expected, released record.BatchSet
	for _, node := range r.nodes {
		if r.isOffline {
			manifest, _ := store.LoadManifest(os.DirFS(node.Directory)) // The scan reports an unreadable directory.
			expected.AddSet(manifest.Expected)
			released.AddSet(manifest.Released)
		}
	}
	return &lossCheck{expected: expected.Subtract(released)}
}

// wrapVisitor returns visitor with the callbacks of the check.
func (c *lossCheck) wrapVisitor(visitor segment.Visitor) segment.Visitor {
	wrapped := visitor
	wrapped.VisitLoss = func(lostCount uint64) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.reportedCount = max(c.reportedCount, lostCount)
	}
	if !c.expected.IsEmpty() {
		wrapped.VisitProgress = func(covered record.BatchSet) error {
			c.mutex.Lock()
			c.seen.AddSet(covered)
			c.mutex.Unlock()
			return visitor.ReportProgress(covered)
		}
	}
	return wrapped
}

// countLost follows the scans. A node that failed may hold the unseen batches.
func (c *lossCheck) countLost(nodeErrors []error) uint64 {
	if slices.ContainsFunc(nodeErrors, func(err error) bool { return err != nil && !errors.Is(err, fs.ErrNotExist) }) {
		return c.reportedCount
	}
	return max(c.reportedCount, c.expected.Subtract(c.seen).Len())
}
