package index

import (
	"cmp"
	"math"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
)

// A visit is derived from the log: the sessions of one entry.machine, each of which starts within
// Index.ReturnTTL of the end of an earlier one. The identifier of any of them names it.

// visitChain is the latest visit of a machine.
type visitChain struct {
	// expiryTime is in Unix milliseconds.
	expiryTime int64
	// name is the first selected session, and sessionCount the number of those.
	name         record.SessionID
	sessionCount int
}

func (c *visitChain) isExpiredAt(id record.SessionID) bool {
	return id.GetStartTime().UnixMilli() > c.expiryTime
}

func (c *visitChain) extendExpiry(session entry, returnTTL time.Duration) {
	if session.endTime == 0 {
		c.expiryTime = math.MaxInt64
	}
	c.expiryTime = max(c.expiryTime, session.endTime+returnTTL.Milliseconds())
}

// findVisit returns the sessions of the visit of the session that prefix names, by block.
func (t *transaction) findVisit(prefix string) map[int64]*memberSet {
	matches := t.listByPrefix(prefix)
	if len(matches) == 0 {
		return nil // Another index has it.
	}
	type numberedEntry struct {
		entry
		number int64
	}
	state, _ := t.findSession(matches[0].ID)
	machine, sessions := state.getMachine(), []numberedEntry{{entry: state.buildEntry(), number: state.number}}
	if machine != 0 {
		getAddressTerm := func(terms []term) term { return terms[len(terms)-1] }
		filter := Filter{}.withTerm(getAddressTerm(listAddressTerms(termSource, state.Source.Addr()))).withTerm(getAddressTerm(listAddressTerms(termTarget, state.Target.Addr())))
		t.visitStripe(stripe{}, filter, func(_ *matcher, current blockRange, selected *memberSet) {
			t.scanEntries(current.block, selected, func(offset uint16, session entry) {
				if session.machine == machine && session.id != state.ID {
					sessions = append(sessions, numberedEntry{entry: session, number: current.block*blockSize + int64(offset)})
				}
			})
		})
	}
	slices.SortFunc(sessions, func(a, b numberedEntry) int { return compareIDs(a.id, b.id) })
	var chain visitChain
	members := map[int64]*memberSet{}
	for _, session := range sessions {
		if chain.isExpiredAt(session.id) {
			if session.id.Compare(state.ID) > 0 {
				break
			}
			clear(members)
		}
		chain.extendExpiry(session.entry, t.index.ReturnTTL)
		if members[session.number/blockSize] == nil {
			members[session.number/blockSize] = &memberSet{}
		}
		members[session.number/blockSize].addOffset(uint16(session.number % blockSize))
	}
	return members
}

func matchVisit(f *Filter, value string) error {
	_, _, err := parsePrefix(value)
	f.sessionPrefixes = append(f.sessionPrefixes, value)
	f.selectors = append(f.selectors, selector{isFixed: true, bind: func(t *transaction) memberFinder {
		members := t.findVisit(value)
		return func(block int64, _ *memberSet) (found memberSet) {
			if members[block] != nil {
				found = *members[block]
			}
			return found
		}
	}})
	return err
}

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

// rankVisits takes t.stripe as a share of the machines, since a visit spans blocks.
func (t *transaction) rankVisits(filter Filter, limit int) Ranking {
	counter := visitCounter{returnTTL: t.index.ReturnTTL, limit: limit, chains: map[uint64]visitChain{}}
	ranking, m := Ranking{Values: []RankedValue{}}, newMatcher(t, filter)
	var pending, due []visitMember
	// addPending adds the sessions before end. Blocks overlap, so later ones have to wait.
	addPending := func(end record.SessionID) {
		due = due[:0]
		pending = slices.DeleteFunc(pending, func(session visitMember) bool {
			isDue := session.id.Compare(end) < 0
			if isDue {
				due = append(due, session)
			}
			return isDue
		})
		slices.SortFunc(due, func(a, b visitMember) int { return compareIDs(a.id, b.id) })
		for _, session := range due {
			counter.addSession(session)
		}
	}
	t.visitStripe(stripe{}, Filter{startID: filter.startID, endID: filter.endID}, func(_ *matcher, current blockRange, inRange *memberSet) {
		addPending(current.first)
		selected := m.selectMembers(current)
		if t.stripe.containsKey(uint64(current.block)) {
			ranking.SessionCount += selected.countMembers()
		}
		t.scanEntries(current.block, inRange, func(offset uint16, session entry) {
			if session.machine != 0 && t.stripe.containsKey(session.machine) {
				pending = append(pending, visitMember{entry: session, isSelected: selected.hasOffset(offset)})
			}
		})
	})
	addPending(m.endID)
	counter.finishChains(func(*visitChain) bool { return true })
	for _, chain := range counter.largest {
		ranking.Values = append(ranking.Values, RankedValue{Value: chain.name.String(), SessionCount: chain.sessionCount})
	}
	return ranking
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
