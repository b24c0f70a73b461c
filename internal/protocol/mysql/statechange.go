package mysql

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol/sqlwire"
)

// Types of the session state changes in an OK packet.
const (
	ChangeVariable = 0
	ChangeSchema   = 1
)

// sortVariableChanges sorts the changed variables of an OK packet by name, in
// place. MariaDB's order differs between two starts of one server, so no decoy
// could reproduce it. The cursor payload is after the status flags.
func sortVariableChanges(payload *sqlwire.Cursor) {
	payload.ReadBytes(2) // The warning count.
	ReadCell(payload)    // The info text.
	list := &sqlwire.Cursor{Data: ReadCell(payload), Order: byteOrder}
	type change struct{ name, data []byte }
	var changes []change
	for peekMarker(list) == ChangeVariable {
		start := list.Offset
		list.ReadBytes(1)
		name := ReadCell(&sqlwire.Cursor{Data: ReadCell(list), Order: byteOrder})
		changes = append(changes, change{name, list.Data[start:list.Offset]})
	}
	slices.SortStableFunc(changes, func(left, right change) int { return bytes.Compare(left.name, right.name) })
	var sorted []byte
	for _, variable := range changes {
		sorted = append(sorted, variable.data...)
	}
	copy(list.Data, sorted)
}
