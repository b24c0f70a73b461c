package view

import (
	"errors"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

func TestEndThatMayBeLostIsMarkedWithoutAnIndex(t *testing.T) {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}, OnDisk: true, MaintenanceInterval: 50 * time.Millisecond})
	w, id, node := cluster.NewWriter("proxy-1"), record.NewSessionID(), cluster.Nodes[0]
	stream := w.OpenStream(id)
	requireMark := func(isExpected bool) {
		t.Helper()
		for _, log := range []*reader.Reader{cluster.NewReader(), reader.NewOffline(cluster.ListCaptures())} {
			var output strings.Builder
			err := errors.Join(w.Flush(t.Context()), Session{Log: log, ID: id, Protocol: smtp.Name}.WriteTranscript(t.Context(), &output))
			if err != nil || strings.Contains(output.String(), "! gap") != isExpected {
				t.Fatalf("the error is %v, and a mark is expected: %t, in\n%s", err, isExpected, &output)
			}
		}
	}
	stream.AppendEvent(event.Connect{Protocol: smtp.Name})
	requireMark(false)

	var lost record.BatchSet
	lost.Add(record.BatchID{})
	conn, _, err := transport.OpenAppend(t.Context(), cluster.Authority.Issue("proxy-1", pki.RoleProxy).ClientConfig(pki.RoleCapture), node.Node, record.Interactive, lost)
	testenv.RequireNoError(t, err)
	conn.Close()
	testenv.WaitUntil(t, "the loss is reported", func() bool { return node.RequestStatus(transport.OperationStatus).LostCount > 0 })
	node.RequestStatus(transport.OperationAcceptLoss)
	requireMark(true)
	stream.AppendEvent(event.Close{})
	requireMark(false)
}
