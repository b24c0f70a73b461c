package integration

import (
	"math"
	"runtime"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/pki"
)

func TestRunningReadersFollowAddedAndRemovedNodes(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b")
	sorted, tail := cluster.NewReader(), cluster.NewReader()
	cluster.AddNode("c")
	cluster.AddNode("d")
	for _, member := range cluster.Nodes[:2] {
		member.RequestStatus(transport.OperationRetire)
	}
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 5)
	attacker.requireTwoCopies(t, sorted)
	recordCount := 0
	err := tail.ReadTail(t.Context(), &reader.Cursor{}, record.Filter{}, func(records []record.Record) error { recordCount += len(records); return nil })
	if err != nil || recordCount != 10 {
		t.Errorf("the tail has %d records, expected 10; error %v", recordCount, err)
	}
	for _, member := range cluster.Nodes[:2] {
		member.Stop()
	}
	cluster.Nodes = cluster.Nodes[2:]
	cluster.AnnounceNodes()
	attacker.requireTwoCopies(t, sorted)
}

func TestRevokedNodeReceivesNoMoreRecords(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	credentials := cluster.Authority.Issue("proxy", pki.RoleProxy)
	w := writer.New(writer.Options{TLS: credentials.ClientConfig(pki.RoleCapture), Nodes: cluster.ListCaptures()})
	defer w.Close()
	attacker, revoked := openSession(w), cluster.Nodes[0]
	attacker.writeExchanges(t, 2)
	runtime.GC() // It must not collect the record of an open connection.
	credentials.AddRevocations(pki.Revocations{revoked.Name: time.Now()})
	attacker.requireNotDurable(t, attacker.appendRecord(keystrokeSize))
}

func TestStatusCarriesASetThatExceedsOneFrame(t *testing.T) {
	cluster := startCluster(t, noRepair, "a")
	const rangeCount = 1_200_000 // 58 bytes each, so more than 64 MiB
	var fragmented record.BatchSet
	for index := range uint64(rangeCount) {
		fragmented.Add(record.BatchID{Number: math.MaxUint64 - 2*rangeCount + 2*index})
	}
	member := cluster.Nodes[0]
	member.Stop()
	file, _ := member.Volume.Create(segment.ID{}.IndexFileName())
	_, err := file.WriteAt((&segment.Index{ArchiveDirectory: member.Name, Extents: []segment.Extent{{Batches: fragmented}}}).Encode(), 0)
	testenv.RequireNoError(t, err)
	member.Start()
	status, err := transport.RequestStatus(t.Context(), cluster.NewAnalystTLS(), member.Node, transport.Request{Operation: transport.OperationStatus, Batches: fragmented})
	if err != nil || status.Held.Len() != rangeCount {
		t.Errorf("the node holds %d batches, expected %d; error %v", status.Held.Len(), rangeCount, err)
	}
}
