package integration

import (
	"net"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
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

func TestLargeSetIsRequestedInPages(t *testing.T) {
	authority := pkitest.New(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	defer listener.Close()
	var fragmented record.BatchSet
	for index := range uint64(transport.PageRangeLimit + 1) {
		fragmented.Add(record.BatchID{Number: 2 * index})
	}
	var client sync.WaitGroup
	defer client.Wait()
	clientTLS := authority.Issue("client", pki.RoleCapture).ClientConfig(pki.RoleCapture)
	client.Go(func() {
		server := config.Node{Address: netip.MustParseAddrPort(listener.Addr().String())}
		status, err := transport.RequestStatus(t.Context(), clientTLS, server, transport.Request{Operation: transport.OperationStatus, Batches: fragmented})
		if err != nil || status.Held.Len() != fragmented.Len() {
			t.Errorf("%d batches are held, expected %d; error %v", status.Held.Len(), fragmented.Len(), err)
		}
	})
	socket, err := listener.Accept()
	testenv.RequireNoError(t, err)
	conn, err := transport.Accept(t.Context(), socket, authority.Issue("server", pki.RoleCapture).ServerConfig(pki.RoleCapture))
	testenv.RequireNoError(t, err)
	defer conn.Close()
	for request := (transport.Request{}); conn.ReadJSON(&request) == nil; {
		if rangeCount := request.Batches.Len(); rangeCount > transport.PageRangeLimit {
			t.Errorf("a request has %d ranges, expected at most %d", rangeCount, transport.PageRangeLimit)
		}
		testenv.RequireNoError(t, conn.SendJSON(transport.Status{Held: request.Batches}))
	}
}

func TestRemovalOfTheRepairLimitNeedsNoRestart(t *testing.T) {
	t.Parallel()
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}, MaintenanceInterval: fastRepair, RepairMiBPerSecond: 1, OnDisk: true})
	attacker := openSession(cluster.NewWriter("proxy"))
	for range 70 { // At the limit, the repair would exceed the timeout below.
		attacker.requireDurable(t, attacker.appendRecord(1<<20))
	}
	cluster.Nodes[0].RepairMiBPerSecond = 0
	added := cluster.AddNode("c")
	cluster.Nodes[1].Stop()
	testenv.WaitUntil(t, "the repair is complete", func() bool { return countBatches(added) == countBatches(cluster.Nodes[0]) })
}
