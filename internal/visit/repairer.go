package visit

import (
	"context"
	"log/slog"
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
	// mutex guards watchers, which has the owner's name as its key.
	mutex    sync.Mutex
	watchers map[string]*ownerWatcher
	// expiryTimer fires at repairDuty.endTime.
	expiryTimer <-chan time.Time
	// plan has the copies that copyBlobs has not taken yet.
	plan    atomic.Pointer[copyPlan]
	planned signal
}

// RunRepairs restores the records and blobs of owners until ctx ends. An owner that has started counts toward
// a majority only after that. getProxyIndex returns the proxy's index in an order in which the cells take turns.
func (c *Client) RunRepairs(ctx context.Context, getProxyIndex func() int) {
	r := &repairer{client: c, due: c.repairDue, watchers: map[string]*ownerWatcher{}, planned: make(signal, 1)}
	defer r.workers.Wait()
	r.workers.Go(func() { r.copyBlobs(ctx) })
	r.workers.Go(func() { c.returnRecords(ctx) })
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
		plan, isComplete := c.repairRecords(ctx, duty.inventories)
		r.plan.Store(&plan)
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
	if r.expiryTimer = nil; !duty.endTime.IsZero() {
		r.expiryTimer = time.After(time.Until(duty.endTime) + time.Millisecond)
	}
	return duty, found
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
		for _, planned := range plan.copies {
			if r.plan.Load() == plan {
				copies.Go(func() error { return r.client.copyBlob(ctx, planned) })
			}
		}
		err := copies.Wait()
		if err == nil && r.plan.Load() == plan {
			err = r.client.sendConfirmations(ctx, plan)
		}
		if err == nil {
			retry.RecordSuccess()
		} else if ctx.Err() == nil {
			slog.Warn("a blob of a visit was not copied", "error", err)
			retryTimer.Reset(retry.RecordFailure())
		}
	}
}
