package visit

import "time"

// unwatchedTimeout is how long an owner has no repairer before it asks its members' proxies for one.
const unwatchedTimeout = 3 * time.Second

// ownerNotice is a message of operationWatch. Each one starts a repair.
type ownerNotice struct {
	RepairRequestCount int `json:"repair_request_count,omitempty"`
	// HasOutdatedKeeper is set while a proxy that has missed a change of the owners keeps a visit.
	HasOutdatedKeeper bool `json:"has_outdated_keeper,omitempty"`
}

// watchState is an owner's end of operationWatch.
type watchState struct {
	// changed is closed and replaced after each change that a watcher must see.
	changed            chan struct{}
	repairRequestCount int
	watcherCount       int
	// unwatchedTimer runs while watcherCount is 0, and then sets isUnwatched.
	unwatchedTimer *time.Timer
	isUnwatched    bool
}

func (d *Directory) startWatchState() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.watch.changed = make(chan struct{})
	d.watch.unwatchedTimer = time.AfterFunc(unwatchedTimeout, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.watch.isUnwatched = d.watch.watcherCount == 0; d.watch.isUnwatched {
			d.signalMembersLocked()
		}
	})
}

func (d *Directory) addWatchers(count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.watch.watcherCount, d.watch.isUnwatched = d.watch.watcherCount+count, false; d.watch.watcherCount == 0 {
		d.watch.unwatchedTimer.Reset(unwatchedTimeout)
	}
}

func (d *Directory) notifyWatchersLocked() {
	close(d.watch.changed)
	d.watch.changed = make(chan struct{})
}

func (d *Directory) requestRepairLocked() {
	d.watch.repairRequestCount++
	d.notifyWatchersLocked()
}

// sendNotices ends once the caller's epoch is outdated.
func (d *Directory) sendNotices(caller *call, epoch Epoch, closed <-chan struct{}) error {
	if d.isOutdated(epoch) {
		return nil
	}
	d.addWatchers(1)
	defer d.addWatchers(-1)
	for {
		d.mutex.Lock()
		notice, changed := ownerNotice{RepairRequestCount: d.watch.repairRequestCount, HasOutdatedKeeper: len(d.outdatedKeepers) > 0}, d.watch.changed
		d.mutex.Unlock()
		if d.isOutdated(epoch) {
			return nil
		}
		if err := caller.send(notice); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-closed:
			return nil
		}
	}
}
