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
}

func newMatcher(t *transaction, filter Filter) *matcher {
	// A stream without a Connect event is not a session, or not yet.
	filter.conditions = append(slices.Clone(filter.conditions), requireTerm(termConnected, ""))
	if filter.endID == (record.SessionID{}) {
		filter.endID = record.SessionID(bytes.Repeat([]byte{0xff}, len(filter.endID)))
	}
	return &matcher{Filter: filter, transaction: t}
}

// listCandidates returns the numbers of the sessions of block that meet all
// criteria but the time range, in ascending order.
func (m *matcher) listCandidates(block int64) (numbers []int64) {
	var candidates memberSet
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
			return nil
		}
	}
	if m.command != "" {
		members := m.transaction.searchCommands(block, []byte(m.command))
		candidates.intersectMembers(&members, false)
	}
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
