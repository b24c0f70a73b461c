package visit

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
)

// If most owners of a visit lose their disks, no repair can bring its record back, and it would start over.
// So each proxy returns its cached records to an owner that has started without files. The visit then
// continues, or is refused if its blobs and its slot are gone too.

const (
	// returnDialInterval spaces a proxy's attempts to reach an owner.
	returnDialInterval = 250 * time.Millisecond
	// returnTimeout is how long such owners wait for the records of the proxies. It covers the redial of a link.
	returnTimeout = 3 * time.Second
	// waitingFlag is the bit of view.ErasureID that has erasure.isWaiting.
	waitingFlag = 1
)

// erasure is the state of an owner that has started without files.
type erasure struct {
	// id is random and even. It is 0 for any other owner, once its recovery has begun.
	id uint64
	// waitTimer runs until returnTimeout after the start, the latest step of the recovery, and the latest returned record.
	waitTimer *time.Timer
	isWaiting bool
}

func (d *Directory) startErasureWait() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.erasure = erasure{id: 2 * (1 + rand.Uint64N(1<<62)), isWaiting: true}
	d.erasure.waitTimer = time.AfterFunc(returnTimeout, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.erasure.isWaiting = false
		d.signalMembersLocked()
	})
}

func (d *Directory) isErasedLocked() bool {
	return d.erasure.id != 0 && (d.recovery.Phase == recoveryBlank || d.recovery.Phase == recoveryDone)
}

// restartErasureWaitLocked precedes each step of the recovery.
func (d *Directory) restartErasureWaitLocked() {
	if !d.isErasedLocked() {
		d.erasure.id = 0
		return
	}
	d.erasure.isWaiting = true
	d.erasure.waitTimer.Reset(returnTimeout)
}

// getErasureIDLocked returns view.ErasureID.
func (d *Directory) getErasureIDLocked() uint64 {
	switch {
	case !d.isErasedLocked():
		return 0
	case d.erasure.isWaiting:
		return d.erasure.id | waitingFlag
	}
	return d.erasure.id
}

// receiveRecords serves operationReturnRecords.
func (d *Directory) receiveRecords(caller *call) error {
	d.mutex.Lock()
	needsRecords := d.isErasedLocked() && time.Since(d.startTime) < d.returnTTL
	d.mutex.Unlock()
	for err := caller.send(needsRecords); ; {
		var page []repairedEntry
		if err == nil {
			err = caller.receive(&page)
		}
		if err != nil {
			return err
		}
		d.mergeEntries(page)
		d.mutex.Lock()
		if d.erasure.isWaiting {
			d.restartErasureWaitLocked()
		}
		d.mutex.Unlock()
	}
}

// recordErasureID reports whether the client has known the named owner before the start that
// has erasureID. The owners of a new deployment thus wait for nobody.
func (c *Client) recordErasureID(ownerName string, erasureID uint64) (isNewErasure bool) {
	erasureID &^= waitingFlag
	firstID, found := c.firstErasureIDs.Load(ownerName)
	if !found {
		firstID, _ = c.firstErasureIDs.LoadOrStore(ownerName, erasureID)
	}
	return erasureID != 0 && firstID != erasureID
}

// awaitsRecordsLocked reports whether a majority of group may have lost the visit's record, which a proxy may yet return.
func (m *Member) awaitsRecordsLocked(group ownerGroup) bool {
	if !slices.ContainsFunc(m.owners, (*ownerLink).awaitsRecords) {
		return false
	}
	lackingCount := 0
	for _, agent := range group.candidates {
		if index, found := m.findOwnerLocked(agent); found {
			if owner := m.owners[index]; owner.awaitsRecords() || owner.view != nil && !owner.view.Recovery.isComplete() {
				lackingCount++
			}
		}
	}
	return lackingCount >= max(group.quorumSize, 1)
}

func (o *ownerLink) awaitsRecords() bool {
	return o.view != nil && o.view.ErasureID&waitingFlag != 0 && o.hasNewErasure
}

// returnRecords keeps a call to each owner of a cached record until ctx ends.
func (c *Client) returnRecords(ctx context.Context) {
	var callers sync.WaitGroup
	defer callers.Wait()
	for startedNames := map[string]bool{}; ctx.Err() == nil; {
		for _, name := range c.cache.listOwnerNames() {
			if !startedNames[name] {
				startedNames[name] = true
				callers.Go(func() {
					for sleep.For(ctx, returnDialInterval) {
						if c.IsInInventory(name) {
							_ = c.sendRecords(ctx, name) // The repairers report an owner that is unreachable.
						}
					}
				})
			}
		}
		select {
		case <-c.cache.ownersAdded:
		case <-ctx.Done():
		}
	}
}

// sendRecords returns when the owner's process or link ends.
func (c *Client) sendRecords(ctx context.Context, ownerName string) error {
	owner, err := c.startCall(ctx, ownerName, repairDialTimeout, callRequest{Operation: operationReturnRecords})
	if err != nil {
		return err
	}
	defer owner.close()
	var needsRecords bool
	if err := owner.receive(&needsRecords); err != nil {
		return err
	}
	if owner.timeout = transferTimeout; needsRecords {
		for page := range slices.Chunk(c.listReturnedEntries(ownerName), repairPageSize) {
			if err := owner.send(page); err != nil {
				return err
			}
		}
	}
	owner.timeout = 0
	_, err = owner.readChunk()
	return err
}

func (c *Client) listReturnedEntries(ownerName string) (entries []repairedEntry) {
	inventories := c.listInventories()
	for _, cached := range c.cache.listRecords() {
		isOwnerIn := func(listed *inventory) bool {
			return slices.ContainsFunc(listed.rankOwners(cached.key), func(owner candidate) bool { return owner.name == ownerName })
		}
		if ttl := time.Until(cached.expiryTime); ttl > 0 && slices.ContainsFunc(inventories, isOwnerIn) {
			entries = append(entries, repairedEntry{Key: cached.key, Record: cached.record, Promise: cached.record.Ballot, TTL: ttl})
		}
	}
	return entries
}
