package e2e

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestOrderlyStopRecordsTheLastFiles(t *testing.T) {
	t.Parallel()
	g := startCluster(t, lab.Options{ReturnTTL: time.Hour, CheapCounts: map[string]int{"ssh": 1}}).takeTarget(t, "ssh")
	// Only the last scan of a slot finds a file that stays open.
	g.run(g.newSSHCommand("ssh", "target", "factor 91; sleep 1.5; sleep 600 > /tmp/open 2>&1 & echo a > /tmp/closed"), nil)
	id := g.waitForClosedSession()
	testenv.RequireNoError(t, g.Down())
	g.Lab = labtest.Start(t, lab.Options{Directory: g.Directory, ReturnTTL: time.Hour})
	for _, report := range []string{"wrote /tmp/open", "wrote /tmp/closed"} {
		testenv.WaitUntil(t, "the transcript has "+report, func() bool { return strings.Contains(g.readTranscript(id), report) })
		expectCount(t, g.readTranscript(id), report, 1)
	}
}
