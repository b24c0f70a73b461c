package index

import (
	"bytes"
	"errors"

	"github.com/ncruces/go-sqlite3"
)

func registerFunctions(conn *sqlite3.Conn) error {
	return errors.Join(
		conn.CreateFunction("unite_members", 2, sqlite3.DETERMINISTIC, uniteMembers),
		conn.CreateFunction("contains_bytes", 2, sqlite3.DETERMINISTIC, containsBytes))
}

// uniteMembers returns the union of encoded member sets.
func uniteMembers(call sqlite3.Context, arguments ...sqlite3.Value) {
	var union memberSet
	for _, argument := range arguments {
		union.addEncoded(argument.RawBlob())
	}
	call.ResultBlob(union.encodeMembers())
}

// containsBytes replaces SQLite's instr, which advances one byte at a time.
func containsBytes(call sqlite3.Context, arguments ...sqlite3.Value) {
	call.ResultBool(bytes.Contains(arguments[0].RawBlob(), arguments[1].RawBlob()))
}
