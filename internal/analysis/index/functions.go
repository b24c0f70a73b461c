package index

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
)

func registerFunctions(conn *sqlite3.Conn) error {
	return errors.Join(
		conn.CreateFunction("unite_members", 2, sqlite3.DETERMINISTIC, uniteMembers),
		conn.CreateFunction("contains_members", 2, sqlite3.DETERMINISTIC, containsMembers),
		conn.CreateFunction("search_commands", 2, sqlite3.DETERMINISTIC, searchCommands))
}

// uniteMembers returns the union of encoded member sets.
func uniteMembers(call sqlite3.Context, arguments ...sqlite3.Value) {
	var union memberSet
	for _, argument := range arguments {
		union.addEncoded(argument.RawBlob())
	}
	call.ResultBlob(union.encodeMembers())
}

// containsMembers reports whether the first encoded member set includes the second.
func containsMembers(call sqlite3.Context, arguments ...sqlite3.Value) {
	var members, missing memberSet
	members.addEncoded(arguments[0].RawBlob())
	missing.addEncoded(arguments[1].RawBlob())
	missing.intersectMembers(&members, true)
	call.ResultBool(missing == memberSet{})
}

// searchCommands calls searchCommandGroup without copying the group out of SQLite.
func searchCommands(call sqlite3.Context, arguments ...sqlite3.Value) {
	members := searchCommandGroup(arguments[0].RawBlob(), arguments[1].RawBlob())
	call.ResultBlob(members.encodeMembers())
}
