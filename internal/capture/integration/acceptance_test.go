package integration

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
)

func TestAcceptanceOutlastsItsNodes(t *testing.T) {
	cluster, writeTime := writeOnFirstNodes(t), time.Now()
	isMarked := func() bool {
		log := cluster.NewReader()
		testenv.RequireNoError(t, log.ReadTail(t.Context(), &reader.Cursor{}, record.Filter{}, func([]record.Record) error { return nil }))
		return log.HasAcceptedLossAfter(writeTime)
	}
	eraseDisks(cluster.Nodes[:2]...)
	testenv.WaitUntil(t, "the loss is reported", func() bool { return isLossReported(t, cluster) })
	for _, member := range cluster.Nodes {
		member.WaitForCatchUp()
		member.RequestStatus(transport.OperationAcceptLoss)
	}
	testenv.WaitUntil(t, "a reader sees the acceptance", isMarked)
	for _, member := range cluster.Nodes {
		eraseDisks(member)
		member.WaitForCatchUp()
	}
	if !isMarked() {
		t.Error("a reader sees no acceptance after each node was replaced")
	}
}

// A peer that learns of the release first has no loss left to accept.
func TestAcceptanceIsOnEveryNodeBeforeItIsConfirmed(t *testing.T) {
	cluster := writeOnFirstNodes(t)
	eraseDisks(cluster.Nodes[:2]...)
	witness := cluster.Nodes[2]
	testenv.WaitUntil(t, "the loss is found", func() bool { return witness.RequestStatus(transport.OperationStatus).LostCount > 0 })
	expected := witness.RequestStatus(transport.OperationAcceptLoss).AcceptanceTime
	for _, member := range cluster.Nodes {
		if actual := member.RequestStatus(transport.OperationStatus).AcceptanceTime; actual.IsZero() || !actual.Equal(expected) {
			t.Errorf("%s has the acceptance time %v, expected %v", member.Name, actual, expected)
		}
	}
}
