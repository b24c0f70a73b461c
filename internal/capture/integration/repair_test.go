package integration

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

func TestRepairReplacesTheCopiesOfADeadNode(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b", "b", "c")
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 40)
	cluster.Nodes[0].Stop()
	attacker.waitForTwoCopies(t, cluster.NewReader())
}

func TestRepairCompletesTheWriteOfADeadProxy(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b", "c")
	tlsConfig := cluster.Authority.Issue("proxy", pki.RoleProxy).ClientConfig(pki.RoleCapture)
	conn, _, err := transport.OpenAppend(t.Context(), tlsConfig, cluster.Nodes[0].Node, record.Interactive, record.BatchSet{})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	attacker := &session{id: record.NewSessionID(), lastSequence: 1}
	entry := record.Record{Session: attacker.id, Sequence: 1, Type: record.Wire, Payload: buildPayload(attacker.id, 1, keystrokeSize)}
	batch := record.Batch(record.Append(record.NewBatch(nil), entry))
	batch.Seal(record.BatchID{Series: 1})
	if err := conn.SendFrame(transport.KindBatch, batch); err != nil {
		t.Fatal(err)
	}
	attacker.waitForTwoCopies(t, cluster.NewReader())
}

func TestScrubRepairsCorruption(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b")
	attacker, damaged := openSession(cluster.NewWriter("proxy")), cluster.Nodes[0]
	attacker.writeExchanges(t, 10)
	damaged.Stop() // A restart seals the segments.
	damaged.Start()
	damaged.WaitForCatchUp()
	if !damaged.Volume.CorruptData(buildPayload(attacker.id, 6, keystrokeSize)) {
		t.Fatal("the node does not hold record 6")
	}
	testenv.WaitUntil(t, "the scrub finds the damage", func() bool { return damaged.RequestStatus(transport.OperationStatus).CorruptCount == 1 })
	damaged.WaitForCatchUp()
	attacker.requireTwoCopies(t, cluster.NewReader())
}

func TestStaleDiskDoesNotAnswerUntilCaughtUp(t *testing.T) {
	for _, name := range []string{"empty", "old"} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, fastRepair, "a", "b", "c")
			attacker, stale, other := openSession(cluster.NewWriter("proxy")), cluster.Nodes[0], cluster.Nodes[1]
			attacker.writeExchanges(t, 10)
			replacement := capturetest.NewVolume()
			if name == "old" {
				stale.Stop()
				replacement = stale.Volume.SimulatePowerLoss(rand.New(rand.NewPCG(1, 1)))
				stale.Volume.SetSyncError(nil)
				stale.Start()
			}
			cluster.Nodes[2].Stop()
			attacker.writeExchanges(t, 10)
			stale.Stop()
			other.Stop()
			stale.Volume = replacement
			stale.Start()
			cluster.Nodes[2].Start()

			time.Sleep(observationPeriod)
			err := readWholeLog(t, cluster)
			if !errors.Is(err, reader.ErrIncomplete) || stale.RequestStatus(transport.OperationStatus).CaughtUp {
				t.Fatalf("the stale node answers while the only other copy is offline; read error is %v", err)
			}
			other.Start()
			stale.WaitForCatchUp()
			attacker.requireTwoCopies(t, cluster.NewReader())
		})
	}
}

func readWholeLog(t *testing.T, cluster *capturetest.Cluster) error {
	return cluster.NewReader().Read(t.Context(), record.Filter{}, func(reader.Entry) error { return nil })
}

func TestRemovalOfADestroyedNodeEndsTheCatchUp(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b", "c")
	attacker, restarted, destroyed := openSession(cluster.NewWriter("proxy")), cluster.Nodes[0], cluster.Nodes[2]
	attacker.writeExchanges(t, 10)
	destroyed.Stop()
	restarted.Stop()
	restarted.Start()
	testenv.WaitUntil(t, "the error names the node to remove", func() bool {
		err := readWholeLog(t, cluster)
		return errors.Is(err, reader.ErrIncomplete) && strings.Contains(err.Error(), `compare its disk with ["`+destroyed.Name)
	})
	cluster.Nodes = cluster.Nodes[:2]
	cluster.AnnounceNodes()
	if attacker.countMachines(t, cluster.NewReader()) == 0 {
		t.Error("the session is not whole after the removal")
	}
	restarted.WaitForCatchUp()
}

func TestRemovalBeforeRepairDoesNotHideMissingRecords(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b")
	openSession(cluster.NewWriter("proxy")).writeExchanges(t, 10)
	cluster.AddNode("c").WaitForCatchUp()
	capturetest.StopNodes(cluster.Nodes[:2]...)
	cluster.Nodes = cluster.Nodes[1:]
	cluster.AnnounceNodes()
	if err := readWholeLog(t, cluster); !errors.Is(err, reader.ErrIncomplete) {
		t.Errorf("a read without either copy returned %v, expected %v", err, reader.ErrIncomplete)
	}
}

func TestAddAndRetireNodes(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b")
	w := cluster.NewWriter("proxy")
	attacker, retiring := openSession(w), cluster.Nodes[:2]
	attacker.writeExchanges(t, 20)
	cluster.AddNode("c")
	cluster.AddNode("c")
	for _, node := range retiring {
		node.RequestStatus(transport.OperationRetire)
	}
	retiring[0].Stop()
	retiring[0].Start()
	time.Sleep(observationPeriod)
	if state := retiring[0].RequestStatus(transport.OperationStatus).DescribeState(); state != "retiring" {
		t.Fatalf("state is %q with one remaining machine, expected retiring", state)
	}

	cluster.AddNode("d")
	w.SetNodes(cluster.ListCaptures())
	attacker.writeExchanges(t, 20)
	for _, node := range retiring {
		testenv.WaitUntil(t, node.Name+" is drained", func() bool { return node.RequestStatus(transport.OperationStatus).Drained })
		node.Stop()
	}
	cluster.Nodes = cluster.Nodes[2:]
	cluster.AnnounceNodes()
	attacker.requireTwoCopies(t, cluster.NewReader())
}

func TestDurableRecordsSurvivePowerLossUnderLoad(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b", "c", "c")
	w, random := cluster.NewWriter("proxy"), rand.New(rand.NewPCG(2, 3))
	var attackers []*session
	for range 6 {
		attackers = append(attackers, openSession(w))
	}
	const recordCount = 10
	for round := range 25 {
		var load sync.WaitGroup
		progress := make(chan struct{}, recordCount*len(attackers))
		for index, attacker := range attackers {
			load.Go(func() {
				for range recordCount {
					if err := attacker.WaitDurable(newContext(t, time.Minute), attacker.appendRecord(keystrokeSize+index/4*chunkSize/2)); err != nil {
						t.Error(err)
					}
					progress <- struct{}{}
				}
			})
		}
		for range 1 + random.IntN(cap(progress)/2) {
			<-progress
		}
		victims := cluster.Nodes
		if round%5 != 0 {
			victims = victims[random.IntN(len(victims)):][:1]
		}
		for _, node := range victims {
			node.CutPower(random)
		}
		for _, node := range victims {
			node.Start()
		}
		load.Wait()
	}
	for _, attacker := range attackers {
		attacker.requireTwoCopies(t, cluster.NewReader())
	}
}

func TestNodeRefusesInvalidRequests(t *testing.T) {
	cluster := startCluster(t, noRepair, "a")
	actual := cluster.Nodes[0].Node
	misplaced := actual
	misplaced.Machine = "b"
	for _, test := range []struct {
		role     pki.Role
		node     config.Node
		request  transport.Request
		expected string
	}{
		{role: pki.RoleAnalyst, node: actual, request: transport.Request{Operation: transport.OperationAppend}, expected: "may not call"},
		{role: pki.RoleAnalyst, node: actual, request: transport.Request{Operation: transport.OperationRetire}, expected: "may not call"},
		{role: pki.RoleProxy, node: actual, request: transport.Request{Operation: transport.OperationScan}, expected: "may not call"},
		{role: pki.RoleProxy, node: actual, request: transport.Request{Operation: transport.OperationAdopt}, expected: "may not call"},
		{role: pki.RoleCapture, node: actual, request: transport.Request{Operation: transport.OperationAdopt}, expected: "needs storage.archive"},
		{role: pki.RoleAgent, node: actual, request: transport.Request{Operation: transport.OperationScan}, expected: "may not call"},
		{role: pki.RoleProxy, node: actual, request: transport.Request{Operation: transport.OperationAppend, Lane: 9}, expected: "lane is 9"},
		{role: pki.RoleProxy, node: misplaced, request: transport.Request{Operation: transport.OperationAppend}, expected: `on machine "a"`},
	} {
		tlsConfig := cluster.Authority.Issue("client", test.role).ClientConfig(pki.RoleCapture)
		if _, err := transport.RequestStatus(t.Context(), tlsConfig, test.node, test.request); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s by %s: error is %v, expected %q", test.request.Operation, test.role, err, test.expected)
		}
	}
}
