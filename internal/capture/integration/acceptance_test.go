package integration

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/pki"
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

// A node that hears of a release first finds no loss left when the operator's request arrives.
func TestAnnouncedReleaseCarriesItsAcceptance(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b")
	expected, announcer := time.Now().Round(0), cluster.Nodes[0]
	var released record.BatchSet
	released.Add(record.BatchID{Number: 1})
	status, err := transport.RequestStatus(t.Context(), announcer.Credentials.ClientConfig(pki.RoleCapture), cluster.ListCaptures()[1].Node,
		transport.Request{Operation: transport.OperationRelease, Batches: released, AcceptanceTime: expected})
	if err != nil || !status.AcceptanceTime.Equal(expected) {
		t.Errorf("the node has the acceptance time %s (error %v), expected %s", status.AcceptanceTime, err, expected)
	}
}
