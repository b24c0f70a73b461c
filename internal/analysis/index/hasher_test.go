package index

import (
	"testing"

	"decoysplice/internal/base/testenv"
)

// The record that completes the file has no upload data, so it identifies no upload by itself.
func TestIdleUploadIsCompletedByItsNextRecord(t *testing.T) {
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			session := startMailSession(t)
			x := openIndex(t, t.TempDir(), session.cluster.NewReader())
			var position Position
			appendBody(session.Stream, []byte("text"))
			session.sendCommand("BDAT 4")
			requireFeed(t, x, "", &position, "connect", "BDAT 4")
			x.hasher.sweepStreams(trafficStart.AddDate(100, 0, 0))
			requireFeed(t, x, "", &position, "file of 4, partial true")
			if restarts {
				x.closeHasher()
			}
			session.sendCommand("BDAT 0 LAST")
			requireFeed(t, x, "", &position, "BDAT 0 LAST", "file of 4, partial false")
			var idleCount int
			testenv.RequireNoError(t, x.database.QueryRow(`SELECT count(*) FROM idle_uploads`).Scan(&idleCount))
			if idleCount != 0 {
				t.Errorf("%d sessions remain idle, expected 0", idleCount)
			}
		})
	}
}
