package visits

import (
	"testing"

	"decoysplice/internal/lab"
)

func TestHungDatabaseEndsItsSessionAndKeepsItsRows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"postgres": 1, "mysql": 1}})
	v, slow, slowReply := c.newVisitor(t, "postgres"), c.newVisitor(t, "mysql"), make(chan string, 1)
	go func() { slowReply <- slow.runOnce("SELECT SLEEP(16)") }()
	hung := v.openClient()
	hung.expectLine("CREATE TABLE t AS SELECT random(); SELECT 1", "1")
	expectContains(t, hung.runLine("COPY t TO PROGRAM 'kill -STOP $PPID'"), "closed")
	v.expectOnce("SELECT count(*) FROM t", "1")
	expectEqual(t, <-slowReply, "0")
}
