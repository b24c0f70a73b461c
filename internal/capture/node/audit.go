package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
)

// manifestSaveIntervalCount is the number of repair intervals between two saves
// of a manifest that has only grown.
const manifestSaveIntervalCount = 5

// auditor detects batches that have lost all their copies, which repair cannot see.
//
// Peers announce their new batches, and a writer names its durable ones
// when it connects. The node keeps those names in its manifest. After each event that
// can lose a copy, it asks all nodes for them.
type auditor struct {
	// requests holds a token while an audit is due.
	requests chan struct{}
	// auditMutex is held during an audit, and guards isComplete, the result of the last one.
	auditMutex   sync.Mutex
	isComplete   bool
	startedCount atomic.Uint64
	// saveMutex orders the saves. It is taken before mutex.
	saveMutex sync.Mutex
	mutex     sync.Mutex
	manifest  store.Manifest
	isSaved   bool
}

func (a *auditor) requestAudit() { sendWakeup(a.requests) }

func (a *auditor) updateManifest(update func(*store.Manifest)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.manifest)
	a.manifest.Lost, a.isSaved = a.manifest.Lost.Subtract(a.manifest.Releases.ListReleased()), false
}

func (a *auditor) countLost() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.manifest.Lost.Len()
}

func (a *auditor) getAcceptanceTime() time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.manifest.AcceptanceTime
}

func (a *auditor) listExpected() record.BatchSet {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.manifest.ListExpected()
}

// observeRequest takes each request of a writer or a capture node.
func (a *auditor) observeRequest(request transport.Request) {
	namesBatches := request.Operation == transport.OperationStatus || request.Operation == transport.OperationAppend
	if namesBatches && !request.Batches.IsEmpty() {
		a.updateManifest(func(manifest *store.Manifest) { manifest.Expected.AddSet(request.Batches) })
	}
	if request.Operation == transport.OperationAudit || request.Operation == transport.OperationAppend && !request.Batches.IsEmpty() {
		a.requestAudit()
	}
}

func (n *Node) acceptLoss(ctx context.Context) error {
	n.auditor.updateManifest(func(manifest *store.Manifest) {
		if manifest.Releases.ReleaseBatches(manifest.Lost) {
			manifest.AcceptanceTime = time.Now()
		}
	})
	n.auditor.requestAudit()
	if err := n.saveManifest(); err != nil {
		return err
	}
	n.sendAcceptance(ctx)
	return nil
}

func (n *Node) saveManifest() error {
	a := &n.auditor
	a.saveMutex.Lock()
	defer a.saveMutex.Unlock()
	a.mutex.Lock()
	if a.isSaved {
		a.mutex.Unlock()
		return nil
	}
	snapshot := store.Manifest{Expected: a.manifest.ListExpected(), Releases: a.manifest.Releases.Clone(), Lost: a.manifest.Lost.Clone()}
	snapshot.AcceptanceTime, snapshot.Receipts, a.isSaved = a.manifest.AcceptanceTime, a.manifest.Receipts, true
	a.mutex.Unlock()
	err := n.store.SaveManifest(snapshot)
	if err != nil {
		a.updateManifest(func(*store.Manifest) {})
	}
	return err
}

func (n *Node) saveManifestPeriodically(ctx context.Context) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for running := true; running; {
		running = sleep.For(ctx, manifestSaveIntervalCount*n.options.RepairInterval)
		if err := n.saveManifest(); err != nil {
			warnings.Do(func() { slog.Warn("the manifest cannot be saved", "error", err) })
		}
	}
}

// runAudits repeats a requested audit until it has a result, and while batches are
// lost, because a copy may become readable again.
func (n *Node) runAudits(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.auditor.requests:
		case <-retry:
		}
		retry = nil
		if !n.auditBatches(ctx) || n.auditor.countLost() > 0 {
			retry = time.After(n.options.RepairInterval)
		}
	}
}

// auditBatches returns after an audit that started after the call. That has no result if
// a batch is missing while a node cannot list all that it holds.
func (n *Node) auditBatches(ctx context.Context) (isComplete bool) {
	n.fetchReceipts(ctx)
	a := &n.auditor
	startedCount := a.startedCount.Load()
	a.auditMutex.Lock()
	defer a.auditMutex.Unlock()
	if a.startedCount.CompareAndSwap(startedCount, startedCount+1) {
		a.isComplete = n.findLostBatches()
	}
	return a.isComplete
}

func (n *Node) findLostBatches() (isComplete bool) {
	damaged := n.store.ListDamaged()
	n.auditor.updateManifest(func(manifest *store.Manifest) { manifest.Expected.AddSet(damaged) })
	n.releaseExpired()
	missing := n.auditor.listExpected()
	isComplete = n.hasAdoptedArchive()
	missing = missing.Subtract(n.store.SelectHeld(missing))
	for wave := range slices.Chunk(n.listPeers(), 2*replica.SubsetSize) {
		if missing.IsEmpty() {
			break
		}
		replies := n.statuses.CollectStatuses(wave, missing)
		for _, reply := range replies {
			isComplete = isComplete && reply.Err == nil && !reply.IsAdopting
			missing = missing.Subtract(reply.Held)
		}
		n.auditor.mergeReplies(replies)
		missing = missing.Intersect(n.auditor.listExpected())
	}
	n.store.SetReplaced(damaged.Subtract(missing))
	if isComplete && missing.Len() > n.auditor.countLost() {
		slog.Error("batches have lost all their copies", "batch_count", missing.Len())
	}
	n.auditor.updateManifest(func(manifest *store.Manifest) {
		if manifest.Lost = manifest.Lost.Intersect(missing); isComplete {
			manifest.Lost = missing
		}
	})
	return isComplete || missing.IsEmpty()
}
