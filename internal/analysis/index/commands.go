package index

import (
	"bytes"
	"database/sql"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"decoysplice/internal/base/exactjson"
)

const (
	// commandGroupSize is the encoded size from which a group takes no more commands.
	commandGroupSize = 32 << 10
)

// commandBuffer collects the commands of a transaction by block. They are stored in
// groups, each a sequence of length-prefixed commands and offset lists, so that a search
// reads few rows and compares a repeated command once.
type commandBuffer map[int64]offsetLists

// normalizeCommand is strings.ToLower, but keeps invalid UTF-8.
func normalizeCommand(command string) string {
	if utf8.ValidString(command) {
		return strings.ToLower(command)
	}
	return exactjson.DecodeText(strings.ToLower(exactjson.EncodeText(command)))
}

// addTrigrams adds a hash of each three-byte substring of text.
func (s *memberSet) addTrigrams(text []byte) {
	const multiplier = 0x9e3779b1 // Fibonacci hashing
	for ; len(text) >= 3; text = text[1:] {
		s.addOffset(uint16((uint32(text[0])<<16 | uint32(text[1])<<8 | uint32(text[2])) * multiplier >> (32 - blockBits)))
	}
}

func (b commandBuffer) addCommand(sessionNumber int64, normalized string) {
	block := sessionNumber / blockSize
	if b[block] == nil {
		b[block] = offsetLists{}
	}
	b[block].addSession(normalized, sessionNumber)
}

func (b commandBuffer) saveCommands(t *transaction) {
	for _, block := range slices.Sorted(maps.Keys(b)) {
		t.appendCommands(block, b[block])
	}
}

// appendCommands merges added with the last group of block, and splits the result.
func (t *transaction) appendCommands(block int64, added offsetLists) {
	var number int64
	var encoded []byte
	t.scanRow(`SELECT number, commands FROM command_groups WHERE block = ? ORDER BY number DESC LIMIT 1`, []any{block}, &number, &encoded)
	if len(encoded) >= commandGroupSize {
		number, encoded = number+1, nil
	}
	for command, offsets := range decodeCommandGroup(encoded) {
		added[string(command)] = append(added[string(command)], offsets...)
	}
	t.executeQuery(`DELETE FROM command_groups WHERE block = ? AND number = ?`, block, number)
	for len(added) > 0 {
		var trigrams memberSet
		encoded = encoded[:0]
		for command, offsets := range added {
			encoded = appendField(appendField(encoded, []byte(command)), offsets)
			trigrams.addTrigrams([]byte(command))
			if delete(added, command); len(encoded) >= commandGroupSize {
				break
			}
		}
		t.executeQuery(`INSERT INTO command_groups VALUES (?, ?, ?, ?)`, block, number, trigrams.encodeMembers(), encoded)
		number++
	}
}

// removeCommand removes all occurrences of a normalized command from a session.
func (t *transaction) removeCommand(sessionNumber int64, removed string) {
	var trigrams memberSet
	trigrams.addTrigrams([]byte(removed))
	session, groups := offsetLists{}, make(map[int64][]byte)
	session.addSession(removed, sessionNumber)
	var row int64
	var encoded []byte
	t.scanRows(`SELECT rowid, commands FROM command_groups WHERE block = ? AND contains_members(trigrams, ?)`,
		[]any{sessionNumber / blockSize, trigrams.encodeMembers()}, []any{&row, &encoded}, func() {
			var rewritten []byte
			for command, offsets := range decodeCommandGroup(encoded) {
				if string(command) == removed {
					elements := slices.Collect(slices.Chunk(offsets, len(session[removed])))
					offsets = slices.Concat(slices.DeleteFunc(elements, func(offset []byte) bool { return bytes.Equal(offset, session[removed]) })...)
				}
				rewritten = appendField(appendField(rewritten, command), offsets)
			}
			if len(rewritten) < len(encoded) {
				groups[row] = rewritten
			}
		})
	for row, rewritten := range groups {
		t.executeQuery(`UPDATE command_groups SET commands = ? WHERE rowid = ?`, rewritten, row)
	}
}

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// cutField returns two nil results if encoded is truncated.
func cutField(encoded []byte) (field, rest []byte) {
	size, start := binary.Uvarint(encoded)
	if start <= 0 || size > uint64(len(encoded)-start) {
		return nil, nil
	}
	return encoded[start:][:size], encoded[start:][size:]
}

func decodeCommandGroup(encoded []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(command, offsets []byte) bool) {
		for rest, isContinuing := encoded, true; isContinuing && len(rest) > 0; {
			var command, offsets []byte
			command, rest = cutField(rest)
			offsets, rest = cutField(rest)
			isContinuing = yield(command, offsets)
		}
	}
}

// searchCommandGroup returns the sessions with a command that contains text.
func searchCommandGroup(encoded, text []byte) (members memberSet) {
	for command, offsets := range decodeCommandGroup(encoded) {
		if bytes.Contains(command, text) {
			members.addOffsets(offsets)
		}
	}
	return members
}

// searchCommands returns the sessions of block with a command that contains text.
func (t *transaction) searchCommands(block int64, text []byte) (members memberSet) {
	var trigrams memberSet
	trigrams.addTrigrams(text)
	var encoded sql.RawBytes
	t.scanRows(`SELECT search_commands(commands, ?) FROM command_groups WHERE block = ? AND contains_members(trigrams, ?)`,
		[]any{text, block, trigrams.encodeMembers()}, []any{&encoded}, func() { members.addEncoded(encoded) })
	return members
}

// findWholeCommand returns the sessions of block with a command that equals text in
// its first maxSummaryTextSize bytes, as a ranking compares them.
func (t *transaction) findWholeCommand(block int64, text []byte) (members memberSet) {
	var trigrams memberSet
	trigrams.addTrigrams(text)
	var encoded sql.RawBytes
	t.scanRows(`SELECT commands FROM command_groups WHERE block = ? AND contains_members(trigrams, ?)`, []any{block, trigrams.encodeMembers()}, []any{&encoded}, func() {
		for command, offsets := range decodeCommandGroup(encoded) {
			if bytes.Equal(command, text) || len(text) == maxSummaryTextSize && bytes.HasPrefix(command, text) {
				members.addOffsets(offsets)
			}
		}
	})
	return members
}
