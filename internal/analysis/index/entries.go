package index

import (
	"cmp"
	"database/sql"
	"encoding/binary"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/capture/record"
)

const (
	// entryGroupSize is the number of entries in a row. Two rows fill a page.
	entryGroupSize = 64
	entrySize      = 56
)

// entry holds those properties of a session by which sessions are grouped. Unlike a term, they can
// change. They have a fixed size, so that a scan reads few rows and decodes no JSON.
type entry struct {
	id     record.SessionID
	source [16]byte
	// machine identifies the source, target address and protocol, which a visit's sessions share.
	machine uint64
	// campaign is 0 for a session without commands.
	campaign campaignKey
	// endTime is in Unix milliseconds, and 0 while the session is open.
	endTime int64
}

func (s *sessionState) getMachine() uint64 {
	if !s.Source.IsValid() {
		return 0
	}
	return xxhash.Sum64(fmt.Appendln(nil, s.Source.Addr(), s.Target.Addr(), cmp.Or(s.VisitProtocol, s.GetMessageProtocol())))
}

func (s *sessionState) buildEntry() entry {
	return entry{id: s.ID, source: s.Source.Addr().As16(), machine: s.getMachine(), campaign: s.Templates.computeKey(s.Protocol), endTime: max(s.EndTime.UnixMilli(), 0)}
}

func (e entry) encodeTo(encoded []byte) {
	copy(encoded, e.id[:])
	copy(encoded[16:], e.source[:])
	binary.LittleEndian.PutUint64(encoded[32:], e.machine)
	binary.LittleEndian.PutUint64(encoded[40:], uint64(e.campaign))
	binary.LittleEndian.PutUint64(encoded[48:], uint64(e.endTime))
}

func decodeEntry(encoded []byte) entry {
	return entry{
		id: record.SessionID(encoded), source: [16]byte(encoded[16:]), machine: binary.LittleEndian.Uint64(encoded[32:]),
		campaign: campaignKey(binary.LittleEndian.Uint64(encoded[40:])), endTime: int64(binary.LittleEndian.Uint64(encoded[48:])),
	}
}

// entryBuffer collects the changed entries of a transaction by session number, to write each row once.
type entryBuffer map[int64]entry

func (b entryBuffer) saveEntries(t *transaction) {
	for numbers := slices.Sorted(maps.Keys(b)); len(numbers) > 0; {
		group := numbers[0] / entryGroupSize
		var encoded []byte
		if !t.scanRow(`SELECT entries FROM entry_groups WHERE number = ?`, []any{group}, &encoded) {
			encoded = make([]byte, entryGroupSize*entrySize)
		}
		for ; len(numbers) > 0 && numbers[0]/entryGroupSize == group; numbers = numbers[1:] {
			b[numbers[0]].encodeTo(encoded[numbers[0]%entryGroupSize*entrySize:])
		}
		t.executeQuery(`INSERT INTO entry_groups VALUES (?, ?) ON CONFLICT DO UPDATE SET entries = excluded.entries`, group, encoded)
	}
}

// scanEntries calls visit for each of the sessions selected in block, in the order of their offsets.
func (t *transaction) scanEntries(block int64, selected *memberSet, visit func(offset uint16, current entry)) {
	// A word of a memberSet covers one group. A query costs about as much as maxGap rows.
	const groupCount, maxGap = blockSize / entryGroupSize, 4
	var group int
	var encoded sql.RawBytes
	for first := 0; first < groupCount; first++ {
		if selected[first] == 0 {
			continue
		}
		last := first
		for next := first + 1; next < groupCount && next <= last+maxGap; next++ {
			if selected[next] != 0 {
				last = next
			}
		}
		t.scanRows(`SELECT number - ?1, entries FROM entry_groups WHERE number BETWEEN ?1 + ?2 AND ?1 + ?3`,
			[]any{block * groupCount, first, last}, []any{&group, &encoded}, func() {
				for word := selected[group]; word != 0; word &= word - 1 {
					index := bits.TrailingZeros64(word)
					visit(uint16(group*entryGroupSize+index), decodeEntry(encoded[index*entrySize:]))
				}
			})
		first = last
	}
}

// visitBlocks calls visit with the sessions that filter selects in each block of t.stripe that has any, ordered by the blocks' first sessions.
func (t *transaction) visitBlocks(filter Filter, visit func(m *matcher, current blockRange, selected *memberSet)) {
	t.visitStripe(t.stripe, filter, visit)
}

func (t *transaction) visitStripe(blocks stripe, filter Filter, visit func(m *matcher, current blockRange, selected *memberSet)) {
	m := newMatcher(t, filter)
	for _, current := range t.listBlocks(blocks, m.Filter, Page{}) {
		if selected := m.selectMembers(current); selected != (memberSet{}) {
			visit(m, current, &selected)
		}
	}
}

// compareIDs is record.SessionID.Compare, but usually needs only one comparison.
func compareIDs(a, b record.SessionID) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return a.Compare(b)
}
