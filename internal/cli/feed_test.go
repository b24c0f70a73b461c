package cli

import (
	"errors"
	"io"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/protocol/event"
)

// A session's connect event is on the first two nodes, and its close on the others.
func TestExportDescribesSurvivingEventsAfterADiskReturns(t *testing.T) {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})
	w, holders := cluster.NewWriter("proxy"), cluster.Nodes
	stream := w.OpenStream(record.NewSessionID())
	testenv.RequireNoError(t, stream.WaitDurable(t.Context(), stream.AppendEvent(event.Connect{Protocol: "ssh"})))
	capturetest.StopNodes(holders...)
	original := holders[0].Volume
	cluster.AddNode("c")
	cluster.AddNode("d")
	for _, member := range holders {
		member.Volume = capturetest.NewVolume()
		member.Start()
	}
	w.SetNodes(cluster.ListCaptures())
	testenv.RequireNoError(t, stream.WaitDurable(t.Context(), stream.AppendEvent(event.Close{})))
	waitForLoss := func(isExpected bool) {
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
	waitForLoss(true)

	log := &indexedLog{log: cluster.NewReader(), progress: newProgress(io.Discard)}
	opened, err := index.Open(t.TempDir(), log.log)
	testenv.RequireNoError(t, err)
	log.Catalog, log.local = opened.Catalog, opened
	defer log.Close()
	var position index.Position
	var protocols []string
	runExport := func() error {
		return log.readFeed(t.Context(), index.Filter{}, position, feedOptions{stopsAtLoss: true}, func(page index.FeedPage) error {
			for _, item := range page.Items {
				protocols = append(protocols, item.Session.Protocol)
			}
			position = page.Next
			return nil
		})
	}
	if err := runExport(); !errors.Is(err, transport.ErrLost) {
		t.Errorf("the export during the loss returned %v, expected %v", err, transport.ErrLost)
	}
	holders[0].Stop()
	holders[0].Volume = original
	holders[0].Start()
	waitForLoss(false)
	if testenv.RequireNoError(t, runExport()); len(protocols) != 2 || protocols[0] != "ssh" || protocols[1] != "ssh" {
		t.Errorf("the events have the protocols %q, expected ssh twice", protocols)
	}
}
