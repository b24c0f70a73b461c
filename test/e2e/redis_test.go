package e2e

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestRedisHandoffFollowsSetsAndGauges(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "redis-server")
	c := startCluster(t, lab.Options{
		CheapCounts: map[string]int{"redis": 2}, Attachment: loadAttachment(t, "redis.yaml"),
		Rules: []byte("{version: 1, hold_timeout_ms: 60000, escalate: {redis: ['^EVAL ']}}"),
	})
	g := c.takeTarget(t, "redis")
	output := g.runRedisCommands("SADD letters a b c d e f g h i j k l", "SMEMBERS letters", "MSET a 1 b 2 c 3 d 4 e 5", "KEYS *",
		"INFO clients memory keyspace", "INFO replication", `EVAL "return 'escalated'" 0`, "INFO replication")
	identifiers := regexp.MustCompile(`master_replid:\w+`).FindAllString(output, -1)
	if !strings.Contains(output, "\nescalated\n") || len(identifiers) != 2 || len(slices.Compact(identifiers)) != 1 {
		t.Fatalf("the output lacks the script's result or two equal values of master_replid:\n%s", output)
	}
	g.expectSession("full", "committed")
}
