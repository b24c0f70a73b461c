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
// conditions, in ascending order. confirmCandidates applies the rest of the filter.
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
	for offset := range candidates.listOffsets() {
		numbers = append(numbers, block*blockSize+int64(offset))
	}
	return numbers
}

// confirmCandidates returns those of the sessions that are in the time range
// and have the command text.
func (m *matcher) confirmCandidates(numbers []int64) (ids []record.SessionID) {
	if numbers = m.confirmCommand(numbers); len(numbers) == 0 {
		return nil
	}
	var id []byte
	m.transaction.scanRows(`SELECT sessions.id FROM json_each(?1) AS candidate CROSS JOIN sessions ON sessions.number = candidate.value
		WHERE sessions.id >= ?2 AND sessions.id < ?3`,
		[]any{m.transaction.encodeJSON(numbers), m.startID[:], m.endID[:]},
		[]any{&id}, func() { ids = append(ids, record.SessionID(id)) })
	return ids
}

// confirmCommand scans the range of numbers. That bounds the cost of a text whose
// trigrams are all common, for which a lookup per candidate is several times slower.
func (m *matcher) confirmCommand(numbers []int64) (confirmed []int64) {
	if m.command == "" || len(numbers) == 0 {
		return numbers
	}
	var number int64
	m.transaction.scanRows(`SELECT DISTINCT number FROM commands WHERE number BETWEEN ? AND ? AND contains_bytes(text, ?)`,
		[]any{numbers[0], numbers[len(numbers)-1], []byte(m.command)}, []any{&number}, func() {
			if _, isCandidate := slices.BinarySearch(numbers, number); isCandidate {
				confirmed = append(confirmed, number)
			}
		})
	return confirmed
}
