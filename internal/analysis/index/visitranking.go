package index

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/capture/record"
)

// visitQueueSize is the number of blocks by which the reader of entries can lead a visitCounter.
const visitQueueSize = 8

// visitCounter chains the sessions of a time range, and keeps the visits with the most selected ones.
type visitCounter struct {
	returnTTL time.Duration
	limit     int
	chains    map[uint64]visitChain
	// sweepSize is the size of chains at which the expired ones are removed.
	sweepSize int
	// largest is sorted by finishChain, and has at most limit elements.
	largest []visitChain
}

type visitMember struct {
	entry
	isSelected bool
}

// visitBatch has the sessions of one block for one visitCounter.
type visitBatch struct {
	// first is at most the identifier of any session in this batch or a later one.
	first    record.SessionID
	sessions []visitMember
}

var selectionQuery = defineScan("selection", func(t *transaction, filter Filter) map[int64]*memberSet {
	selections := map[int64]*memberSet{}
	t.visitBlocks(filter, func(_ *matcher, current blockRange, selected *memberSet) { selections[current.block] = selected })
	return selections
})

// visitsQuery reads the entries once, and divides them among counters by machine, since a visit spans blocks.
var visitsQuery = defineQuery("visits", false, func(ctx context.Context, x *Index, request tallyRequest) ([]tally, error) {
	parts, err := selectionQuery.answer(ctx, x, request.Filter)
	if err != nil {
		return nil, err
	}
	selections, tallies := map[int64]*memberSet{}, make([]tally, len(parts))
	queues := make([]chan visitBatch, len(parts))
	var counting sync.WaitGroup
	for index, part := range parts {
		maps.Copy(selections, part)
		for _, selected := range part {
			tallies[index].SessionCount += selected.countMembers()
		}
		queues[index] = make(chan visitBatch, visitQueueSize)
		counter := visitCounter{returnTTL: x.ReturnTTL, limit: request.Limit, chains: map[uint64]visitChain{}}
		counting.Go(func() { tallies[index].Values = counter.rankVisits(queues[index]) })
	}
	err = x.runRead(ctx, func(t *transaction) { t.sendVisitBatches(request.Filter, selections, queues) })
	for _, queue := range queues {
		close(queue)
	}
	counting.Wait()
	return tallies, err
})

// sendVisitBatches sends all sessions in the time range of filter, since one that is not selected can join two that are.
func (t *transaction) sendVisitBatches(filter Filter, selections map[int64]*memberSet, queues []chan visitBatch) {
	t.visitBlocks(Filter{startID: filter.startID, endID: filter.endID}, func(_ *matcher, current blockRange, inRange *memberSet) {
		selected, shares := cmp.Or(selections[current.block], &memberSet{}), make([][]visitMember, len(queues))
		for index := range shares {
			shares[index] = make([]visitMember, 0, blockSize/len(shares))
		}
		t.scanEntries(current.block, inRange, func(offset uint16, session entry) {
			if index := session.machine % uint64(len(shares)); session.machine != 0 {
				shares[index] = append(shares[index], visitMember{entry: session, isSelected: selected.hasOffset(offset)})
			}
		})
		for index, share := range shares {
			queues[index] <- visitBatch{first: current.first, sessions: share}
		}
	})
}

func (c *visitCounter) rankVisits(batches <-chan visitBatch) (values []RankedValue) {
	// Blocks overlap, so a session waits in pending until no earlier one can follow.
	var pending, due []visitMember
	for batch := range batches {
		due = due[:0]
		pending = slices.DeleteFunc(pending, func(session visitMember) bool {
			isDue := compareIDs(session.id, batch.first) < 0
			if isDue {
				due = append(due, session)
			}
			return isDue
		})
		c.addSessions(due)
		pending = append(pending, batch.sessions...)
	}
	c.addSessions(pending)
	c.finishChains(func(*visitChain) bool { return true })
	for _, chain := range c.largest {
		values = append(values, RankedValue{Value: chain.name.String(), SessionCount: chain.sessionCount})
	}
	return values
}

func (c *visitCounter) addSessions(sessions []visitMember) {
	slices.SortFunc(sessions, func(a, b visitMember) int { return compareIDs(a.id, b.id) })
	for _, session := range sessions {
		c.addSession(session)
	}
}

// addSession takes the sessions in the order of their starts.
func (c *visitCounter) addSession(session visitMember) {
	if len(c.chains) > c.sweepSize {
		c.finishChains(func(chain *visitChain) bool { return chain.isExpiredAt(session.id) })
		c.sweepSize = max(3*len(c.chains), blockSize)
	}
	chain := c.chains[session.machine]
	if chain.isExpiredAt(session.id) {
		c.finishChain(chain)
		chain = visitChain{}
	}
	if chain.extendExpiry(session.entry, c.returnTTL); session.isSelected {
		if chain.sessionCount++; chain.sessionCount == 1 {
			chain.name = session.id
		}
	}
	c.chains[session.machine] = chain
}

func (c *visitCounter) finishChains(isFinished func(*visitChain) bool) {
	for machine, chain := range c.chains {
		if isFinished(&chain) {
			c.finishChain(chain)
			delete(c.chains, machine)
		}
	}
}

func (c *visitCounter) finishChain(chain visitChain) {
	if chain.sessionCount > 0 {
		c.largest = insertLimited(c.largest, chain, c.limit, func(a, b visitChain) int { return cmp.Or(b.sessionCount-a.sessionCount, a.name.Compare(b.name)) })
	}
}
