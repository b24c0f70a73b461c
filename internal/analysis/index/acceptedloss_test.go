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

// Two missing disks have the connect event, and the upload's data if isBodyLost is set.
func TestUploadIsHashedIfADiskReturnsAfterAcceptLoss(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ restarts, isBodyLost bool }{
		"running": {}, "restarted": {restarts: true}, "lost body": {restarts: true, isBodyLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})
			session, holders := &mailSession{t: t, cluster: cluster, writer: cluster.NewWriter("proxy-1")}, cluster.Nodes
			id := record.GetFirstSessionID(time.Now().Add(-time.Minute))
			session.Stream = session.writer.OpenStream(id)
			sendBody := func() {
				appendBody(session.Stream, []byte("text"))
				session.sendCommand("BDAT 4")
			}
			testenv.RequireNoError(t, session.WaitDurable(t.Context(), session.AppendEvent(event.Connect{Protocol: smtp.Name})))
			if test.isBodyLost {
				sendBody()
			}
			capturetest.StopNodes(holders...)
			original := holders[0].Volume
			cluster.AddNode("c")
			cluster.AddNode("d")
			for _, member := range holders {
				member.Volume = capturetest.NewVolume()
				member.Start()
			}
			session.writer.SetNodes(cluster.ListCaptures())
			if !test.isBodyLost {
				sendBody()
			}
			session.sendCommand("BDAT 0 LAST")
			testenv.RequireNoError(t, session.WaitDurable(t.Context(), session.AppendEvent(event.Close{})))
			waitForLoss(t, cluster, true)
			for _, member := range cluster.Nodes {
				member.RequestStatus(transport.OperationAcceptLoss)
			}
			waitForLoss(t, cluster, false)

			x := openIndex(t, t.TempDir(), cluster.NewReader())
			testenv.RequireNoError(t, x.UpdateFiles(t.Context()))
			if test.restarts {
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
