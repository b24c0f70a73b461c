package visit

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/protocol"
)

const (
	ballotPageSize    = 256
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
	TTL time.Duration `json:"ttl,omitempty"`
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

func (d *Directory) listBallotsLocked() (pages []ballotPage) {
	var listed []listedBallot
	for key, e := range d.entries {
		if e.record.hasState() {
			next := listedBallot{Key: key, Ballot: e.record.Ballot}
			if e.expiry != nil {
				next.TTL = max(time.Until(d.getExpiryTimeLocked(e)), time.Nanosecond)
			}
			listed = append(listed, next)
		}
	}
	for chunk := range slices.Chunk(listed, ballotPageSize) {
		pages = append(pages, ballotPage{Ballots: chunk})
	}
	return append(pages, ballotPage{IsLastPage: true})
}

// ballotLists lets a former inventory that has lost an owner tolerate a failure.
//
// Any of its remaining owners may have the only copy of a visit's latest record. The current
// owners have all later records, so an owner's list from after the removal shows which
// visits can do without it.
type ballotLists struct {
	start sync.Once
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

// startBallotLists has no effect unless an owner of former has been removed.
func (c *Client) startBallotLists(former *inventory) {
	names := slices.Concat(former.Agents, former.ListWitnesses())
	remaining := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !c.IsInInventory(name) })
	if len(remaining) == len(names) {
		return
	}
	former.lists.start.Do(func() {
		for _, name := range remaining {
			go c.refreshBallotList(former.lists, name, ballotListInterval)
		}
	})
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

// fetchBallots joins the visit of the zero Key, which no connection has.
func (c *Client) fetchBallots(ownerName string) (map[Key]listedRecord, error) {
	ctx, cancel := context.WithTimeout(context.Background(), ballotListTimeout)
	defer cancel()
	conn, err := c.dial(ctx, ownerName, protocol.Binding{})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	message, err := encodeMessage(request{ListsBallots: true})
	if err == nil {
		err = conn.Write(message)
	}
	ballots := map[Key]listedRecord{}
	for isComplete := false; err == nil && !isComplete; {
		var page ballotPage // A view decodes as an empty one.
		if message, err = conn.Read(); err == nil {
			err = json.Unmarshal(message.Data, &page)
		}
		for _, listed := range page.Ballots {
			record := listedRecord{ballot: listed.Ballot}
			if listed.TTL > 0 {
				record.expiryTime = time.Now().Add(listed.TTL)
			}
			ballots[listed.Key] = record
		}
		isComplete = page.IsLastPage
	}
	return ballots, err
}
