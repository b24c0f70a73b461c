package visit

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
)

const (
	// repairDelay lets one round serve several events. Each further repairer waits repairStagger longer.
	repairDelay, repairStagger = 20 * time.Millisecond, 2 * time.Second
	// absenceTimeout is how long an owner is unreachable before its blobs are copied elsewhere.
	absenceTimeout = 10 * time.Second
	// concurrentCopyCount bounds the share of the network that repairs take.
	concurrentCopyCount = 4
)

// signal has a capacity of 1.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// repairer runs a round whenever an owner connects, stays away or finds a damaged copy, or the inventory changes.
type repairer struct {
	client  *Client
	workers sync.WaitGroup
	due     signal
	// watchers has the function that ends the watch of each owner.
	watchers map[string]context.CancelFunc
	// expiryTimer fires when the expiry of a former inventory may change the duty.
	expiryTimer <-chan time.Time
	// plan has the copies that copyBlobs has not taken yet.
	plan    atomic.Pointer[[]blobCopy]
	planned signal
}

// RunRepairs restores the records and blobs of owners until ctx ends. An owner that has started counts toward
// a majority only after that. getProxyIndex returns the proxy's index in an order in which the cells take turns.
func (c *Client) RunRepairs(ctx context.Context, getProxyIndex func() int) {
	r := &repairer{client: c, due: c.repairDue, watchers: map[string]context.CancelFunc{}, planned: make(signal, 1)}
	defer r.workers.Wait()
	r.workers.Go(func() { r.copyBlobs(ctx) })
	retry := backoff.Backoff{Minimum: 100 * time.Millisecond, Maximum: time.Minute}
	var retryTimer <-chan time.Time
	// Further rounds find a blob that an owner had confirmed before its failure, and that was committed after the first.
	var followUpDelays []time.Duration
	for r.due.notify(); ctx.Err() == nil; {
		select {
		case <-r.due:
			followUpDelays = []time.Duration{5 * time.Second, leaveTimeout}
		case <-retryTimer:
		case <-r.expiryTimer:
		case <-ctx.Done():
		}
		duty, found := r.updateDuty(ctx, getProxyIndex())
		if !found || !sleep.For(ctx, repairDelay+time.Duration(duty.rank)*repairStagger) {
			continue
		}
		select {
		case <-r.due:
		default:
		}
		if duty, found = r.updateDuty(ctx, getProxyIndex()); !found {
			continue
		}
		copies, isComplete := c.repairRecords(ctx, duty.inventories)
		r.plan.Store(&copies)
		r.planned.notify()
		if retryTimer = nil; !isComplete {
			retryTimer = time.After(retry.RecordFailure())
		} else if retry.RecordSuccess(); len(followUpDelays) > 0 {
			retryTimer, followUpDelays = time.After(followUpDelays[0]), followUpDelays[1:]
		}
	}
}

func (r *repairer) updateDuty(ctx context.Context, proxyIndex int) (duty repairDuty, found bool) {
	duty, found = r.client.findRepairDuty(proxyIndex)
	r.client.isRepairer.Store(found)
	r.setWatchers(ctx, r.client.listOwnerNames(duty.inventories))
	r.expiryTimer = nil
	if inventories := r.client.listInventories(); len(inventories) > 1 && len(inventories[len(inventories)-1].Groups) > 1 {
		first := slices.MinFunc(inventories[:len(inventories)-1], func(a, b *inventory) int { return a.expiryTime.Compare(b.expiryTime) })
		r.expiryTimer = time.After(time.Until(first.expiryTime) + time.Millisecond)
	}
	return duty, found
}

func (r *repairer) setWatchers(ctx context.Context, ownerNames []string) {
	for name, cancel := range r.watchers {
		if !slices.Contains(ownerNames, name) {
			cancel()
			delete(r.watchers, name)
		}
	}
	for _, name := range ownerNames {
		if r.watchers[name] == nil {
			ctx, cancel := context.WithCancel(ctx)
			r.watchers[name] = cancel
			r.workers.Go(func() { r.watchOwner(ctx, name) })
		}
	}
}

func (r *repairer) watchOwner(ctx context.Context, ownerName string) {
	absence := time.AfterFunc(absenceTimeout, r.due.notify)
	defer absence.Stop()
	for retry := (backoff.Backoff{Minimum: 50 * time.Millisecond, Maximum: 250 * time.Millisecond}); ; {
		if watch, err := r.client.startCall(ctx, ownerName, repairDialTimeout, callRequest{Operation: operationWatch}); err == nil {
			for watch.timeout = 0; watch.receive(new(int)) == nil; r.due.notify() {
				absence.Stop()
				retry.RecordSuccess()
			}
			watch.close()
			absence.Reset(absenceTimeout)
		}
		if !sleep.For(ctx, retry.RecordFailure()) {
			return
		}
	}
}

// copyBlobs drops the rest of a plan once there is a later one.
func (r *repairer) copyBlobs(ctx context.Context) {
	retry := backoff.Backoff{Minimum: time.Second, Maximum: 5 * time.Minute}
	retryTimer := time.AfterFunc(time.Hour, r.due.notify)
	defer retryTimer.Stop()
	for retryTimer.Stop(); ; {
		select {
		case <-r.planned:
		case <-ctx.Done():
			return
		}
		var copies errgroup.Group
		copies.SetLimit(concurrentCopyCount)
		plan := r.plan.Load()
		for _, planned := range *plan {
			if r.plan.Load() == plan {
				copies.Go(func() error { return r.client.copyBlob(ctx, planned) })
			}
		}
		if err := copies.Wait(); err == nil {
			retry.RecordSuccess()
		} else if ctx.Err() == nil {
			slog.Warn("a blob of a visit was not copied", "error", err)
			retryTimer.Reset(retry.RecordFailure())
		}
	}
}
