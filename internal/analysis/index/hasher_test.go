package index

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

// The record that completes the file has no upload data, so it identifies no upload by itself.
func TestIdleUploadIsCompletedByItsNextRecord(t *testing.T) {
	t.Parallel()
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
			requireFeed(t, x, "", &position, "BDAT 0 LAST", "retraction", "file of 4, partial false")
			var idleCount int
			testenv.RequireNoError(t, x.database.QueryRow(`SELECT count(*) FROM idle_uploads`).Scan(&idleCount))
			if idleCount != 0 {
				t.Errorf("%d sessions remain idle, expected 0", idleCount)
			}
		})
	}
}

// The connect event, without which no upload is recognized, is on two missing disks.
func TestUploadDuringALossIsHashedAfterADiskReturns(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})
			session, holders := &mailSession{t: t, cluster: cluster, writer: cluster.NewWriter("proxy-1")}, cluster.Nodes
			id := record.GetFirstSessionID(time.Now().Add(-time.Minute))
			session.Stream = session.writer.OpenStream(id)
			testenv.RequireNoError(t, session.WaitDurable(t.Context(), session.AppendEvent(event.Connect{Protocol: smtp.Name})))
			capturetest.StopNodes(holders...)
			original := holders[0].Volume
			cluster.AddNode("c")
			cluster.AddNode("d")
			for _, member := range holders {
				member.Volume = capturetest.NewVolume()
				member.Start()
			}
			session.writer.SetNodes(cluster.ListCaptures())
			session.sendMail("text")
			testenv.RequireNoError(t, session.WaitDurable(t.Context(), session.AppendEvent(event.Close{})))
			waitForLoss(t, cluster, true)

			x := openIndex(t, t.TempDir(), cluster.NewReader())
			testenv.RequireNoError(t, x.UpdateFiles(t.Context()))
			if restarts {
				x.closeHasher()
			}
			holders[0].Stop()
			holders[0].Volume = original
			holders[0].Start()
			waitForLoss(t, cluster, false)
			testenv.RequireNoError(t, x.UpdateFiles(t.Context()))
			files, err := x.ListFiles(t.Context(), id)
			if testenv.RequireNoError(t, err); len(files) != 1 || files[0].Size != 4 || files[0].Partial {
				t.Errorf("the session has the files %+v, expected a complete one of 4 bytes", files)
			}
		})
	}
}

func waitForLoss(t *testing.T, cluster *capturetest.Cluster, isExpected bool) {
	t.Helper()
	for _, member := range cluster.Nodes {
		member.WaitForCatchUp()
	}
	testenv.WaitUntil(t, "the report of the loss is current", func() bool {
		var lostCount uint64
		for _, member := range cluster.Nodes {
			lostCount += member.RequestStatus(transport.OperationStatus).LostCount
		}
		return lostCount > 0 == isExpected
	})
}
