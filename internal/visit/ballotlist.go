package visit

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	ballotPageSize    = 128
	ballotListTimeout = 30 * time.Second
	// ballotListInterval follows a failure. After each success the interval doubles from it.
	ballotListInterval = time.Second
)

// ballotPage is a part of the list of an owner's visits.
type ballotPage struct {
	Ballots    []listedBallot `json:"ballots,omitempty"`
	IsLastPage bool           `json:"is_last_page,omitempty"`
}

type listedBallot struct {
	Key    Key    `json:"key"`
	Ballot ballot `json:"ballot"`
	// TTL is the time until the owner expires the record. It is zero while a member keeps the visit.
	TTL     time.Duration `json:"ttl,omitempty"`
	Promise ballot        `json:"promise"`
	// Blobs has those to which the record refers, and CopySizes the owner's copies by id.
	Blobs     []Blob           `json:"blobs,omitempty"`
	CopySizes map[uint64]int64 `json:"copy_sizes,omitempty"`
	// OpenIDs lists the copies with storedBlob.hasAuthor.
	OpenIDs []uint64 `json:"open_ids,omitempty"`
	// NextFrame is the result of State.getNextFrame.
	NextFrame uint64 `json:"next_frame,omitempty"`
	// Accepted has the visit's chosen passwords.
	Accepted []Attempt `json:"accepted,omitempty"`
}

// listedRecord is a listedBallot on the proxy's clock.
type listedRecord struct {
	ballot ballot
	// expiryTime is zero if listedBallot.TTL was. Otherwise it does not precede the expiry at the owner.
	expiryTime time.Time
}

func (r listedRecord) isExpired() bool {
	return !r.expiryTime.IsZero() && !time.Now().Before(r.expiryTime)
}

// getTTLLocked returns listedBallot.TTL.
func (d *Directory) getTTLLocked(e *entry) time.Duration {
	if e.expiry == nil {
		return 0
	}
	return max(time.Until(d.getExpiryTimeLocked(e)), time.Nanosecond)
}

// sendBallots holds the mutex for one page at a time.
func (d *Directory) sendBallots(caller *call) error {
	d.mutex.Lock()
	keys := slices.Collect(maps.Keys(d.entries))
	d.mutex.Unlock()
	for page := range slices.Chunk(keys, ballotPageSize) {
		if err := caller.send(d.listBallots(page)); err != nil {
			return err
		}
	}
	return caller.send(ballotPage{IsLastPage: true})
}

func (d *Directory) listBallots(keys []Key) (page ballotPage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, key := range keys {
		e := d.entries[key]
		if e == nil {
			continue
		}
		accepted := listAccepted(e.record.Attempts)
		if e.promise == (ballot{}) && len(e.blobs) == 0 && len(accepted) == 0 {
			continue
		}
		listed := listedBallot{Key: key, Ballot: e.record.Ballot, TTL: d.getTTLLocked(e), Promise: e.promise, Blobs: e.record.listBlobs(), CopySizes: map[uint64]int64{}}
		listed.NextFrame, listed.Accepted = e.record.getNextFrame(), accepted
		for id, stored := range e.blobs {
			if stored.hasAuthor {
				listed.OpenIDs = append(listed.OpenIDs, id)
			}
			if stored.isConfirmed {
				listed.CopySizes[id] = stored.syncedSize
			}
		}
		page.Ballots = append(page.Ballots, listed)
	}
	return page
}

func receiveBallots(owner *call) (map[Key]listedBallot, error) {
	ballots := map[Key]listedBallot{}
	for {
		var page ballotPage
		if err := owner.receive(&page); err != nil || page.IsLastPage {
			return ballots, err
		}
		for _, listed := range page.Ballots {
			ballots[listed.Key] = listed
		}
	}
}

// ballotLists lets a former inventory that has lost an owner tolerate a failure.
//
// Any of its remaining owners may have the only copy of a visit's latest record. The current
// owners have all later records, so an owner's list from after the removal shows which
// visits can do without it.
type ballotLists struct {
	startedNames sync.Map
	// byOwner maps an owner's name to its map[Key]listedRecord.
	byOwner sync.Map
	// extension is the time.Duration by which return_ttl has been raised. Any list may predate that.
	extension atomic.Int64
}

// findRecord returns the zero listedRecord if the named owner's list lacks key. It accepts a nil l.
func (l *ballotLists) findRecord(ownerName string, key Key) (record listedRecord, hasList bool) {
	if l == nil {
		return listedRecord{}, false
	}
	records, hasList := l.byOwner.Load(ownerName)
	if !hasList {
		return listedRecord{}, false
	}
	if record = records.(map[Key]listedRecord)[key]; !record.expiryTime.IsZero() {
		record.expiryTime = record.expiryTime.Add(time.Duration(l.extension.Load()))
	}
	return record, true
}

// isOwnerRedundant reports whether the named owner is known to have no unexpired record of key above known.
func (l *ballotLists) isOwnerRedundant(ownerName string, key Key, known ballot) bool {
	record, hasList := l.findRecord(ownerName, key)
	return hasList && (record.isExpired() || !record.ballot.isAbove(known))
}

// scheduleExpiryUpdatesLocked updates m when a listed record of its visit expires, since a silent owner causes no event.
func (m *Member) scheduleExpiryUpdatesLocked(group ownerGroup) {
	for _, owner := range group.candidates {
		if record, _ := group.inventory.lists.findRecord(owner.name, NewKey(m.binding)); record.expiryTime.After(time.Now()) {
			timer := time.AfterFunc(time.Until(record.expiryTime), func() { m.update(func() {}) })
			context.AfterFunc(m.ctx, func() { timer.Stop() })
		}
	}
}

// startBallotLists concerns only the groups of former from which an owner has been removed.
func (c *Client) startBallotLists(former *inventory) {
	var remaining []string
	for _, group := range former.ListGroups() {
		names := group.ListNames()
		if kept := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !c.IsInInventory(name) }); len(kept) < len(names) {
			remaining = append(remaining, kept...)
		}
	}
	for _, name := range remaining {
		if _, isStarted := former.lists.startedNames.LoadOrStore(name, nil); !isStarted {
			go c.refreshBallotList(former.lists, name, ballotListInterval)
		}
	}
}

// refreshBallotList repeats itself while lists is in use, because another proxy may learn of the removal later.
func (c *Client) refreshBallotList(lists *ballotLists, ownerName string, interval time.Duration) {
	isUsed := slices.ContainsFunc(*c.inventories.Load(), func(listed *inventory) bool { return listed.lists == lists && !listed.isExpired() })
	if !isUsed || !c.IsInInventory(ownerName) {
		return
	}
	delay := ballotListInterval
	if ballots, err := c.fetchBallots(ownerName); err == nil {
		if _, wasListed := lists.byOwner.Swap(ownerName, ballots); !wasListed {
			slog.Info("listed the visits of a former owner", "owner", ownerName, "visit_count", len(ballots))
		}
		c.updateMembers()
		delay, interval = interval, 2*interval
	}
	time.AfterFunc(delay, func() { c.refreshBallotList(lists, ownerName, interval) })
}

func (c *Client) fetchBallots(ownerName string) (map[Key]listedRecord, error) {
	owner, err := c.startCall(context.Background(), ownerName, ballotListTimeout, callRequest{Operation: operationListBallots})
	if err != nil {
		return nil, err
	}
	defer owner.close()
	ballots, err := receiveBallots(owner)
	records := map[Key]listedRecord{}
	for key, listed := range ballots {
		record := listedRecord{ballot: listed.Ballot}
		if listed.TTL > 0 {
			record.expiryTime = time.Now().Add(listed.TTL)
		}
		records[key] = record
	}
	return records, err
}
