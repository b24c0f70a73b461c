package mysql

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

const idFunction = "connection_id"

// idPattern matches text that ends with a connection id.
var idPattern = regexp.MustCompile(`(?i)(?:\bkill(?:\s+(?:hard|soft))?(?:\s+(?:query|connection))?\s+|` +
	`(?:\bconnection_id\(\)|\bprocesslist\s+where\s+id)\s*(?:=|<>|!=)\s*|^Unknown thread id: )\d+`)

// wordPattern splits the result of an expression such as concat(user(), connection_id()).
var wordPattern = regexp.MustCompile(`[\w.]+`)

func mentionsConnectionID(command string) bool {
	text := strings.ToLower(sqlwire.TruncateText(command))
	return strings.Contains(text, idFunction) || strings.Contains(text, "processlist") || strings.Contains(text, "kill")
}

// idSwap exchanges the connection id of the attacker's greeting with that of a
// real server, in both directions. The verifier cannot do so: the proxy sends
// the greeting before it has a decoy, and a first decoy is never verified.
type idSwap struct{ public, server []byte }

func newIDSwap(publicID, serverID uint64) idSwap {
	return idSwap{strconv.AppendUint(nil, publicID, 10), strconv.AppendUint(nil, serverID, 10)}
}

func (s idSwap) swapID(id []byte) []byte {
	switch {
	case bytes.Equal(id, s.public):
		return s.server
	case bytes.Equal(id, s.server):
		return s.public
	default:
		return id
	}
}

func (s idSwap) swapIDs(direction protocol.Direction, message protocol.Message) protocol.Message {
	swapped := Adapter{}.Rewrite(direction, message, func(value protocol.Value) []byte {
		if value.Name == valueConnectionID {
			return wordPattern.ReplaceAllFunc(value.Data, s.swapID)
		}
		return idPattern.ReplaceAllFunc(value.Data, func(match []byte) []byte {
			size := len(bytes.TrimRight(match, "0123456789"))
			return append(match[:size:size], s.swapID(match[size:])...)
		})
	})
	if len(swapped.Data) > protocol.MaxDataSize {
		return message
	}
	return swapped
}
