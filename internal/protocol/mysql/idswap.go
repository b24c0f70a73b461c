package mysql

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

const idFunction = "connection_id"

// idPattern matches text that ends with a connection id, or else a string, so that its contents are skipped.
var idPattern = regexp.MustCompile(`(?is)'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|(?:\bkill(?:\s+(?:hard|soft))?(?:\s+(?:query|connection))?\s+|` +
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
type idSwap struct {
	public, server []byte
	// scope is equal for the connections of one source to one server.
	scope string
}

type siblingKey struct {
	scope, id string
	direction protocol.Direction
}

// siblingIDs holds the counterparts of all open connections' ids, so that one connection can KILL another.
var siblingIDs sync.Map

// newIDSwap registers its ids in siblingIDs until ctx ends.
func newIDSwap(ctx context.Context, binding protocol.Binding, serverAddress net.Addr, serverID uint64) idSwap {
	s := idSwap{
		public: strconv.AppendUint(nil, ParseSessionOptions(binding.Login).ConnectionID, 10), server: strconv.AppendUint(nil, serverID, 10),
		scope: fmt.Sprint(binding.Source.Addr(), binding.Target, serverAddress),
	}
	if !bytes.Equal(s.public, s.server) {
		for key, counterpart := range map[siblingKey]string{
			{s.scope, string(s.public), protocol.Input}: string(s.server), {s.scope, string(s.server), protocol.Output}: string(s.public),
		} {
			siblingIDs.Store(key, counterpart)
			context.AfterFunc(ctx, func() { siblingIDs.CompareAndDelete(key, counterpart) })
		}
	}
	return s
}

func (s idSwap) swapID(direction protocol.Direction, id []byte) []byte {
	if counterpart, found := siblingIDs.Load(siblingKey{s.scope, string(id), direction}); found && !bytes.Equal(id, [...][]byte{s.public, s.server}[direction]) {
		return []byte(counterpart.(string))
	}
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
			return wordPattern.ReplaceAllFunc(value.Data, func(word []byte) []byte { return s.swapID(direction, word) })
		}
		if direction == protocol.Output && message.Kind != KindError {
			return value.Data // a cell
		}
		return idPattern.ReplaceAllFunc(value.Data, func(match []byte) []byte {
			size := len(bytes.TrimRight(match, "0123456789"))
			return append(match[:size:size], s.swapID(direction, match[size:])...)
		})
	})
	if len(swapped.Data) > protocol.MaxDataSize {
		return message
	}
	return swapped
}
