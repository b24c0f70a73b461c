package verify_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/generic"
	"decoysplice/internal/protocol/verify"
)

func TestRedisRepliesMatchOnlyIfTheHandoffKeepsThemCoherent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "site.yaml")
	const siteFields = `{version: 1, protocol: redis, rules: [{keywords: [getpid], fields: ['^{pid}$', '^\${gauge}$']}]}`
	testenv.RequireNoError(t, os.WriteFile(path, []byte(siteFields), 0o600))
	catalog, err := verify.LoadCatalog(path)
	testenv.RequireNoError(t, err)
	frame := generic.Frame{Type: "line", ByteCount: `^\$(\d+)$`, ElementCount: `^\*(\d+)$`}
	codec := generic.New(generic.Framing{Request: frame, Reply: frame})
	encodeBulk := func(text string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text) }
	encodePair := func(first, second string) string { return "*2\r\n" + encodeBulk(first) + encodeBulk(second) }
	newReply := func(text string) []protocol.Message {
		return []protocol.Message{{Kind: generic.KindData, Flags: protocol.Stream, Data: []byte(text)}}
	}
	for current, isMatch := range map[replyCase]bool{
		{"SMEMBERS s", encodePair("a", "b"), encodePair("b", "a")}:                                      true,
		{"SMEMBERS s", encodePair("a", "b"), encodePair("c", "a")}:                                      false,
		{"HGETALL h", encodePair("a", "b"), encodePair("b", "a")}:                                       false,
		{"INFO memory", encodeBulk("used_memory:916784"), encodeBulk("used_memory:1041608")}:            true,
		{"INFO memory", encodeBulk("allocator_frag_bytes:-8"), encodeBulk("allocator_frag_bytes:1440")}: true,
		{"INFO memory", encodeBulk("maxmemory:0"), encodeBulk("maxmemory:1024")}:                        false,
		{"INFO", encodeBulk("uptime_in_seconds:86400"), encodeBulk("uptime_in_seconds:2")}:              false,
		{"GETPID", encodeBulk("4312"), encodeBulk("5000")}:                                              true,
		{"GETPID", encodeBulk("4312"), encodeBulk("50000")}:                                             false,
	} {
		exchange := verify.Exchange{Command: current.command, Expected: newReply(current.expected), Actual: newReply(current.actual)}
		if divergence := catalog.NewVerifier("redis", codec).Compare(exchange); (divergence == nil) != isMatch {
			t.Errorf("%q: the divergence is %v, expected a match: %t", current, divergence, isMatch)
		}
	}
}
