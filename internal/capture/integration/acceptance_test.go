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
