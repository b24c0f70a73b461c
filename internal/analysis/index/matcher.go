package index

import (
	"bytes"
	"slices"

	"decoysplice/internal/capture/record"
)

// matcher evaluates a filter on blocks, within one transaction.
type matcher struct {
	Filter
	transaction *transaction
	finders     []memberFinder
}

func newMatcher(t *transaction, filter Filter) *matcher {
	// A row that only a decoy's claim has created is not a session.
	filter.conditions = append(slices.Clone(filter.conditions), requireTerm(termConnected, ""))
	if filter.endID == (record.SessionID{}) {
		filter.endID = record.SessionID(bytes.Repeat([]byte{0xff}, len(filter.endID)))
	}
	m := &matcher{Filter: filter, transaction: t}
	for _, current := range filter.selectors {
		m.finders = append(m.finders, current.bind(t))
	}
	return m
}

// findCandidates returns the sessions of block that meet all criteria but the time range.
func (m *matcher) findCandidates(block int64) (candidates memberSet) {
	for index := range candidates {
		candidates[index] = ^uint64(0)
	}
	for index, current := range m.conditions {
		var members memberSet
		var encoded []byte
		m.transaction.scanRows(`SELECT members FROM postings WHERE block = ? AND term BETWEEN ? AND ?`,
			[]any{block, []byte(current.first), []byte(current.last)}, []any{&encoded}, func() { members.addEncoded(encoded) })
		if candidates.intersectMembers(&members, current.isNegated); candidates.countMembers() == 0 {
			// The condition that emptied this block is tried first on the next.
			copy(m.conditions[1:], m.conditions[:index])
			m.conditions[0] = current
			return candidates
		}
	}
	for _, text := range m.commands {
		members := m.transaction.searchCommands(block, []byte(text))
		candidates.intersectMembers(&members, false)
	}
	for _, text := range m.wholeCommands {
		members := m.transaction.findWholeCommand(block, []byte(text))
		candidates.intersectMembers(&members, false)
	}
	for _, findMembers := range m.finders {
		if candidates != (memberSet{}) {
			members := findMembers(block, &candidates)
			candidates.intersectMembers(&members, false)
		}
	}
	return candidates
}

func (m *matcher) isInRange(id record.SessionID) bool {
	return compareIDs(id, m.startID) >= 0 && compareIDs(id, m.endID) < 0
}

// selectMembers returns the sessions of current, which is in ascending order, that meet all criteria.
func (m *matcher) selectMembers(current blockRange) memberSet {
	selected := m.findCandidates(current.block)
	if current.first.Compare(m.startID) < 0 || current.last.Compare(m.endID) >= 0 {
		var inRange memberSet
		m.transaction.scanEntries(current.block, &selected, func(offset uint16, session entry) {
			if m.isInRange(session.id) {
				inRange.addOffset(offset)
			}
		})
		return inRange
	}
	return selected
}

// listCandidates returns the numbers of the result of findCandidates, in ascending order.
func (m *matcher) listCandidates(block int64) (numbers []int64) {
	candidates := m.findCandidates(block)
	for offset := range candidates.listOffsets() {
		numbers = append(numbers, block*blockSize+int64(offset))
	}
	return numbers
}

// confirmCandidates returns those of the sessions that are in the time range.
func (m *matcher) confirmCandidates(numbers []int64) (ids []record.SessionID) {
	if len(numbers) == 0 {
		return nil
	}
	var id []byte
	m.transaction.scanRows(`SELECT sessions.id FROM json_each(?1) AS candidate CROSS JOIN sessions ON sessions.number = candidate.value
		WHERE sessions.id >= ?2 AND sessions.id < ?3`,
		[]any{m.transaction.encodeJSON(numbers), m.startID[:], m.endID[:]},
		[]any{&id}, func() { ids = append(ids, record.SessionID(id)) })
	return ids
}
