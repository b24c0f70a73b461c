package index

import (
	"database/sql"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Most commands occur once, and a map of all of them would dominate a ranking. A first pass
// therefore sums them by hash, which bounds each count, and the second counts only those that can lead.

const sketchSize = 1 << 21

// visitCommands calls visit for each occurrence of a command in the groups of block, as a ranking truncates it. It must not retain the arguments.
func (t *transaction) visitCommands(block int64, visit func(command, offsets []byte)) {
	var encoded sql.RawBytes
	t.scanRows(`SELECT commands FROM command_groups WHERE block = ?`, []any{block}, []any{&encoded}, func() {
		for command, offsets := range decodeCommandGroup(encoded) {
			visit(command[:min(len(command), maxSummaryTextSize)], offsets)
		}
	})
}

func scanCommands(m *matcher, block int64, selected *memberSet, addCount func(fieldValue, int)) {
	scanSomeCommands(func([]byte) bool { return true })(m, block, selected, addCount)
}

func scanSomeCommands(isCounted func(command []byte) bool) fieldScanner {
	return func(m *matcher, block int64, selected *memberSet, addCount func(fieldValue, int)) {
		commands := offsetLists{}
		m.transaction.visitCommands(block, func(command, offsets []byte) {
			if selected.countOffsets(offsets) > 0 && isCounted(command) {
				commands[string(command)] = append(commands[string(command)], offsets...)
			}
		})
		for text, offsets := range commands {
			var members memberSet // The list can repeat a session.
			members.addOffsets(offsets)
			members.intersectMembers(selected, false)
			addCount(fieldValue{text: text}, members.countMembers())
		}
	}
}

func (t *transaction) rankCommands(filter Filter, limit int) Ranking {
	sketch := make([]uint32, sketchSize)
	t.visitBlocks(filter, func(_ *matcher, current blockRange, selected *memberSet) {
		t.visitCommands(current.block, func(command, offsets []byte) {
			if count := selected.countOffsets(offsets); count > 0 {
				sketch[xxhash.Sum64(command)%sketchSize] += uint32(count)
			}
		})
	})
	const minBound = 4
	var bounds []uint32
	for _, bound := range sketch {
		if bound >= minBound {
			bounds = append(bounds, bound)
		}
	}
	if slices.Sort(bounds); limit > 0 && len(bounds) >= limit {
		// A bound also includes repetitions within a session, and other commands with that hash.
		threshold := bounds[len(bounds)-limit] / minBound
		mayLead := func(command []byte) bool { return sketch[xxhash.Sum64(command)%sketchSize] >= threshold }
		if ranking := t.rankValues(filter, scanSomeCommands(mayLead), limit, maxRankingSize); len(ranking.Values) == limit && ranking.Values[limit-1].SessionCount >= int(threshold) {
			return ranking
		}
	}
	return t.rankValues(filter, scanCommands, limit, maxRankingSize)
}
