package verify_test

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
)

func TestKnownIssueOfRedisRepliesThatBlockAHandoff(t *testing.T) {
	catalog, err := verify.LoadCatalog()
	testenv.RequireNoError(t, err)
	newReply := func(text string) []protocol.Message {
		return []protocol.Message{{Kind: shell.KindData, Flags: protocol.Stream, Data: []byte(text)}}
	}
	for command, replies := range map[string][2]string{
		"INFO":       {"$19\r\nuptime_in_seconds:1\r\n", "$19\r\nuptime_in_seconds:2\r\n"},
		"SMEMBERS s": {"*2\r\n$1\r\na\r\n$1\r\nb\r\n", "*2\r\n$1\r\nb\r\n$1\r\na\r\n"},
	} {
		exchange := verify.Exchange{Command: command, Expected: newReply(replies[0]), Actual: newReply(replies[1])}
		if catalog.NewVerifier("redis", shell.Codec{}).Compare(exchange) == nil {
			t.Errorf("the replies to %s match now; delete the known issue", command)
		}
	}
}
