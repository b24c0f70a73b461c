package visit

import (
	"context"
	"slices"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
)

// ownerWatcher is a repairer's end of operationWatch.
type ownerWatcher struct {
	cancel context.CancelFunc
	// notice is nil while the owner is unreachable.
	notice *ownerNotice
}

func (r *repairer) setWatchers(ctx context.Context, ownerNames []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, watcher := range r.watchers {
		if !slices.Contains(ownerNames, name) {
			watcher.cancel()
			delete(r.watchers, name)
		}
	}
	for _, name := range ownerNames {
		if r.watchers[name] == nil {
			ctx, cancel := context.WithCancel(ctx)
			watcher := &ownerWatcher{cancel: cancel}
			r.watchers[name] = watcher
			r.workers.Go(func() { r.watchOwner(ctx, name, watcher) })
		}
	}
	r.updateHoldLocked()
}

func (r *repairer) watchOwner(ctx context.Context, ownerName string, watcher *ownerWatcher) {
	absence := time.AfterFunc(absenceTimeout, r.due.notify)
	defer absence.Stop()
	for retry := (backoff.Backoff{Minimum: 50 * time.Millisecond, Maximum: 250 * time.Millisecond}); ; {
		if watch, err := r.client.startCall(ctx, ownerName, repairDialTimeout, callRequest{Operation: operationWatch, Epoch: r.client.getEpoch()}); err == nil {
			for watch.timeout = 0; ; r.due.notify() {
				var notice ownerNotice
				if watch.receive(&notice) != nil {
					break
				}
				absence.Stop()
				retry.RecordSuccess()
				r.setNotice(watcher, &notice)
			}
			watch.close()
			absence.Reset(absenceTimeout)
		}
		if ctx.Err() == nil {
			r.setNotice(watcher, nil)
		}
		if !sleep.For(ctx, retry.RecordFailure()) {
			return
		}
	}
}

func (r *repairer) setNotice(watcher *ownerWatcher, notice *ownerNotice) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if watcher.notice != notice {
		watcher.notice = notice
		r.updateHoldLocked()
	}
}

// updateHoldLocked keeps the former owners while a visit can be in use on them alone: its current
// owners may lack a majority, or its proxy has missed the change.
func (r *repairer) updateHoldLocked() {
	inventories := r.client.listInventories()
	if len(inventories) == 1 {
		return
	}
	isHeld := false
	for _, watcher := range r.watchers {
		isHeld = isHeld || watcher.notice != nil && watcher.notice.HasOutdatedKeeper
	}
	for _, group := range inventories[len(inventories)-1].ListUsedGroups() {
		unreachable := slices.DeleteFunc(group.ListNames(), func(name string) bool { return r.watchers[name] != nil && r.watchers[name].notice != nil })
		isHeld = isHeld || len(unreachable) > group.GetFaultLimit()
	}
	r.client.holdFormerOwners(isHeld)
}
