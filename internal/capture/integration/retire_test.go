package integration

import (
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

func TestRetirementsLeaveTwoWritableMachines(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b", "c")
	tlsConfig := cluster.Authority.Issue(config.OperatorName, pki.RoleOperator).ClientConfig(pki.RoleCapture)
	retireNode := func(member *capturetest.Node) bool {
		_, err := transport.RequestStatus(t.Context(), tlsConfig, member.Node, transport.Request{Operation: transport.OperationRetire, KeepsWritable: true})
		if err != nil && !strings.Contains(err.Error(), "would leave capture nodes on") {
			t.Error(err)
		}
		return err == nil
	}
	var concurrent sync.WaitGroup
	for _, member := range cluster.Nodes {
		concurrent.Go(func() { retireNode(member) })
	}
	concurrent.Wait()
	retiringCount := 0
	for _, member := range cluster.Nodes {
		if retireNode(member) {
			retiringCount++
		}
	}
	if retiringCount != 1 {
		t.Errorf("%d nodes are retiring, expected 1", retiringCount)
	}
}

func TestBatchesThatExpiredOnRemovedNodesAreNotLost(t *testing.T) {
	cluster := startSealingCluster(t, "a", "b")
	writeSealedSession(t, cluster)
	addInformedNode(t, cluster)
	cluster.AddNode("d").WaitForCatchUp()
	retiring := cluster.Nodes[:2]
	setStorage(config.Storage{Retention: time.Nanosecond}, retiring...)
	waitForNoLocalSegments(t, retiring...)
	for _, member := range retiring {
		testenv.WaitUntil(t, member.Name+" is drained", func() bool { return member.RequestStatus(transport.OperationRetire).Drained })
		member.Stop()
	}
	cluster.Nodes = cluster.Nodes[2:]
	cluster.AnnounceNodes()
	cluster.Nodes[0].WaitForCatchUp()
	if isLossReported(t, cluster) {
		t.Error("expired batches are reported as lost")
	}
}

func TestFragmentedInventoryIsReportedInPages(t *testing.T) {
	cluster := startCluster(t, noRepair, "a")
	tlsConfig, first := cluster.Authority.Issue("proxy", pki.RoleProxy).ClientConfig(pki.RoleCapture), cluster.Nodes[0]
	conn, ack, err := transport.OpenAppend(t.Context(), tlsConfig, first.Node, record.Bulk, record.BatchSet{})
	testenv.RequireNoError(t, err)
	defer conn.Close()
	const batchCount = transport.PageRangeLimit + 100
	for index := range uint64(batchCount) {
		batch := record.Batch(record.Append(record.NewBatch(nil), record.Record{Type: record.Wire}))
		batch.Seal(record.BatchID{Number: 2 * index})
		testenv.RequireNoError(t, conn.WriteFrame(transport.KindBatch, batch))
	}
	for err = conn.Flush(); err == nil && ack.SyncedCount < batchCount; {
		ack, err = conn.ReadAck()
	}
	testenv.RequireNoError(t, err)
	var series record.BatchSet
	series.AddSeries(0)
	status, err := transport.RequestStatus(t.Context(), cluster.NewAnalystTLS(), first.Node, transport.Request{Operation: transport.OperationStatus, Batches: series})
	if err != nil || status.Held.Len() != batchCount {
		t.Fatalf("the node holds %d batches, expected %d; error %v", status.Held.Len(), batchCount, err)
	}
	paged, err := transport.Dial(t.Context(), cluster.NewAnalystTLS(), first.Node, transport.Request{Operation: transport.OperationStatus, Batches: series, AcceptsPages: true})
	testenv.RequireNoError(t, err)
	defer paged.Close()
	if err := paged.ReadJSON(&status); err != nil || status.Held.Len() != transport.PageRangeLimit {
		t.Errorf("the first page has %d ranges, expected %d; error %v", status.Held.Len(), transport.PageRangeLimit, err)
	}
}
