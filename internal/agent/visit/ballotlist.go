package visit

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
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
}

func (d *Directory) listBallotsLocked() (pages []ballotPage) {
	var listed []listedBallot
	for key, e := range d.entries {
		if e.record.hasState() {
			listed = append(listed, listedBallot{Key: key, Ballot: e.record.Ballot})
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
	// byOwner maps an owner's name to its map[Key]ballot.
	byOwner sync.Map
}

// isOwnerRedundant reports whether the named owner is known to have no record of key above known.
func (l *ballotLists) isOwnerRedundant(ownerName string, key Key, known ballot) bool {
	if l == nil {
		return false
	}
	ballots, isListed := l.byOwner.Load(ownerName)
	return isListed && !ballots.(map[Key]ballot)[key].isAbove(known)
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
func (c *Client) fetchBallots(ownerName string) (map[Key]ballot, error) {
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
	ballots := map[Key]ballot{}
	for isComplete := false; err == nil && !isComplete; {
		var page ballotPage // A view decodes as an empty one.
		if message, err = conn.Read(); err == nil {
			err = json.Unmarshal(message.Data, &page)
		}
		for _, listed := range page.Ballots {
			ballots[listed.Key] = listed.Ballot
		}
		isComplete = page.IsLastPage
	}
	return ballots, err
}
