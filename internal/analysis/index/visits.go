package index

import (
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
