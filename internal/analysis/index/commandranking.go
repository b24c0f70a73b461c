package index

import (
	"database/sql"

	"github.com/cespare/xxhash/v2"
)

// Most commands occur once, and a map of all of them would dominate a ranking. A first pass
// therefore sums them by hash, which bounds each count, and the second counts only those that can lead.

const commandField = "command"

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
		commands := m.transaction.blockCommands
		if clear(commands); commands == nil {
			commands = offsetLists{}
			m.transaction.blockCommands = commands
		}
		m.transaction.visitCommands(block, func(command, offsets []byte) {
			if selected.countOffsets(offsets) > 0 && isCounted(command) {
				commands[string(command)] = append(commands[string(command)], offsets...)
			}
		})
		for text, offsets := range commands {
			count := 1
			if len(offsets) > 2 { // The list can repeat a session.
				var members memberSet
				members.addOffsets(offsets)
				members.intersectMembers(selected, false)
				count = members.countMembers()
			}
			addCount(fieldValue{text: text}, count)
		}
	}
}

// sketchCommands returns a scanner that skips the rare commands if all would not fit in memory, and describes those in result.
func (t *transaction) sketchCommands(request tallyRequest, result *tally) fieldScanner {
	sketch, sum, size := make([]uint32, sketchSize), 0, 0
	t.visitBlocks(request.Filter, func(_ *matcher, current blockRange, selected *memberSet) {
		t.visitCommands(current.block, func(command, offsets []byte) {
			if count := selected.countOffsets(offsets); count > 0 {
				sketch[xxhash.Sum64(command)%sketchSize] += uint32(count)
				sum, size = sum+count, size+rankedValueOverhead+len(command)
			}
		})
	})
	if size <= request.MaxSize/8 {
		return scanCommands
	}
	// A bound also includes repetitions within a session, and other commands with that hash.
	maxSkippedCount := 4 + 4*sum/sketchSize
	result.MaxUnlistedCount, result.TotalSize = maxSkippedCount, size
	return scanSomeCommands(func(command []byte) bool { return sketch[xxhash.Sum64(command)%sketchSize] > uint32(maxSkippedCount) })
}
