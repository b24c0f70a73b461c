package integration

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/protocol/event"
)

func TestDurableRecordsAreOnDistinctMachines(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "a", "a", "b")
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 50)
	attacker.requireTwoCopies(t, cluster.NewReader())
}

func TestWriterWaitsForASecondMachine(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "a", "b")
	w := cluster.NewWriter("proxy")
	attacker := openSession(w)
	attacker.writeExchanges(t, 1)

	cluster.Nodes[2].Stop()
	sequence := attacker.appendRecord(keystrokeSize)
	attacker.requireNotDurable(t, sequence)
	testenv.WaitUntil(t, "the writer is unavailable", func() bool { return !w.Available() })

	cluster.Nodes[2].Start()
	attacker.requireDurable(t, sequence)
	attacker.requireTwoCopies(t, cluster.NewReader())
}

func TestAcknowledgementWaitsForTheSync(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	attacker := openSession(cluster.NewWriter("proxy"))
	cluster.Nodes[0].Volume.SyncGate.Close()
	sequence := attacker.appendRecord(keystrokeSize)
	attacker.requireNotDurable(t, sequence)
	cluster.Nodes[0].Volume.SyncGate.Open()
	attacker.requireDurable(t, sequence)
}

func TestWritesContinueWhenOneNodeFails(t *testing.T) {
	for name, injectFault := range map[string]func(*capturetest.Node){
		"stopped":    (*capturetest.Node).Stop,
		"paused":     func(node *capturetest.Node) { node.NetworkGate.Close() },
		"hung disk":  func(node *capturetest.Node) { node.Volume.SyncGate.Close() },
		"sync error": func(node *capturetest.Node) { node.Volume.SetSyncError(syscall.EIO) },
		"full disk":  func(node *capturetest.Node) { node.Volume.SetSyncError(syscall.ENOSPC) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, noRepair, "a", "b", "c")
			w := cluster.NewWriter("proxy")
			testenv.WaitUntil(t, "the node is in use", func() bool {
				openSession(w).writeExchanges(t, 1)
				return cluster.Nodes[0].Volume.CountSyncs() > 2
			})
			injectFault(cluster.Nodes[0])
			attacker := openSession(w)
			attacker.writeExchanges(t, 50)
			cluster.Nodes[0].Stop()
			attacker.requireTwoCopies(t, cluster.NewReader())
		})
	}
}

func TestSessionContinuesAfterARestartBesideAStoppedNode(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b", "c")
	attacker, restarted := openSession(cluster.NewWriter("proxy")), cluster.Nodes[0]
	attacker.writeExchanges(t, 1)
	cluster.Nodes[1].Stop()
	for seed := range uint64(3) {
		attacker.writeExchanges(t, 1)
		restarted.CutPower(rand.New(rand.NewPCG(seed, 1)))
		restarted.Start()
	}
	attacker.writeExchanges(t, 1)
}

func TestSessionsContinueOnAnErasedAndAnAddedNodeBesideAStoppedOne(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b", "c")
	w := cluster.NewWriter("proxy")
	older := openSession(w)
	older.writeExchanges(t, 1)
	cluster.Nodes[2].Stop()
	eraseDisks(cluster.Nodes[0])
	younger := openSession(w)
	younger.writeExchanges(t, 1)
	older.writeExchanges(t, 1)

	cluster.AddNode("d")
	w.SetNodes(cluster.ListCaptures())
	cluster.Nodes[1].Stop()
	younger.writeExchanges(t, 20)
	older.writeExchanges(t, 20)
}

func TestKeystrokesDoNotWaitForBulkOfOtherSessions(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	w := cluster.NewWriter("proxy")
	uploader, typist, gate := openSession(w), openSession(w), &cluster.Nodes[0].Volume.SyncGate
	gate.Close()
	for range 256 {
		uploader.appendRecord(chunkSize)
	}
	testenv.WaitUntil(t, "the bulk sync blocks", gate.HasWaiters)
	t.Cleanup(gate.DetachWaiters())

	typist.requireDurable(t, typist.appendRecord(keystrokeSize))
	// Within one session, a keystroke does wait for the earlier upload.
	uploader.requireNotDurable(t, uploader.AppendEvent(event.Close{}))
}

func TestRecordsThatNobodyAwaitsBecomeDurable(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.appendRecord(keystrokeSize)
	attacker.appendRecord(chunkSize)
	attacker.Close()
	attacker.waitForTwoCopies(t, cluster.NewReader())
}

func TestCallbacksRunInOrder(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b", "c")
	attacker := openSession(cluster.NewWriter("proxy"))
	var notified []uint64
	const recordCount = 600
	for index := range recordCount {
		sequence := attacker.AppendEvent(event.Login{})
		if index%3 == 0 {
			sequence = attacker.AppendWire(make([]byte, chunkSize))
		}
		attacker.NotifyDurable(sequence, func() { notified = append(notified, sequence) })
	}
	done := make(chan struct{})
	attacker.NotifyDurable(attacker.AppendEvent(event.Close{}), func() { close(done) })
	<-done
	if len(notified) != recordCount || !slices.IsSorted(notified) {
		t.Fatalf("callbacks ran for %v, expected %d ascending sequences", notified, recordCount)
	}
}

func TestBacklogIsBoundedDuringAnOutage(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	w := cluster.NewWriter("proxy")
	cluster.Nodes[0].Stop()
	const expectedLimit = 40 << 20
	for range 100 {
		for uploader := openSession(w); uploader.WaitCapacity(newContext(t, 0)) == nil; uploader.appendRecord(chunkSize) {
			if backlog := w.GetStatistics().BacklogBytes; backlog > expectedLimit {
				t.Fatalf("backlog is %d bytes, expected at most %d", backlog, expectedLimit)
			}
		}
	}
	if err := openSession(w).WaitCapacity(newContext(t, 0)); err != nil {
		t.Fatalf("uploads have blocked an idle session: %v", err)
	}
	cluster.Nodes[0].Start()
	if err := w.Flush(newContext(t, time.Minute)); err != nil {
		t.Fatal(err)
	}
}

func TestCloseReleasesWaiters(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	w := cluster.NewWriter("proxy")
	cluster.Nodes[0].Stop()
	attacker := openSession(w)
	go w.Close()
	if err := attacker.WaitDurable(t.Context(), attacker.appendRecord(keystrokeSize)); !errors.Is(err, writer.ErrClosed) {
		t.Fatalf("error is %v, expected ErrClosed", err)
	}
}

func TestWriterUsesABoundedSubsetAndExtendsItOnFailure(t *testing.T) {
	var machines []string
	for index := range replica.SubsetSize + 3 {
		machines = append(machines, fmt.Sprint(index))
	}
	cluster := startCluster(t, noRepair, machines...)
	w := cluster.NewWriter("proxy")
	var used []*capturetest.Node
	testenv.WaitUntil(t, "the load is spread", func() bool {
		openSession(w).writeExchanges(t, 20)
		used = slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *capturetest.Node) bool { return node.Volume.CountSyncs() == 0 })
		return len(used) >= replica.SubsetSize
	})
	if len(used) != replica.SubsetSize {
		t.Fatalf("the writer used %d nodes, expected %d", len(used), replica.SubsetSize)
	}
	for _, node := range used {
		node.Stop()
	}
	openSession(w).writeExchanges(t, 5)
}

func TestLowSpaceSlowsOnlyTheHeavySource(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	w := cluster.NewWriter("proxy")
	connectFrom := func(source string) *session {
		opened := openSession(w)
		opened.AppendEvent(event.Connect{Source: netip.MustParseAddrPort(source)})
		return opened
	}
	setFreeBytes := func(freeBytes int64) {
		for _, node := range cluster.Nodes {
			node.Volume.SetFreeBytes(freeBytes)
		}
	}
	setFreeBytes(capturetest.VolumeSize / 40)
	heavy := connectFrom("198.51.100.1:1000")
	testenv.WaitUntil(t, "the heavy source is slowed", func() bool {
		heavy.requireDurable(t, heavy.AppendWire(make([]byte, 2<<20)))
		return heavy.WaitCapacity(newContext(t, 0)) != nil
	})
	if connectFrom("198.51.100.1:1001").WaitCapacity(newContext(t, 0)) == nil {
		t.Error("a second connection of the heavy source is not slowed")
	}
	if err := connectFrom("198.51.100.2:1000").WaitCapacity(newContext(t, 0)); err != nil {
		t.Errorf("a light source is slowed: %v", err)
	}
	setFreeBytes(capturetest.VolumeSize)
	if err := heavy.WaitCapacity(newContext(t, time.Minute)); err != nil {
		t.Errorf("the heavy source is still slowed with ample space: %v", err)
	}
}

func TestFullDiskRefusesWritesUntilSpaceReturns(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	w := cluster.NewWriter("proxy")
	attacker := openSession(w)
	attacker.writeExchanges(t, 3)
	cluster.Nodes[0].Volume.SetFreeBytes(1 << 20)
	testenv.WaitUntil(t, "the writer is unavailable", func() bool { return !w.Available() })
	attacker.requireTwoCopies(t, cluster.NewReader())

	sequence := attacker.appendRecord(keystrokeSize)
	attacker.requireNotDurable(t, sequence)
	cluster.Nodes[0].Volume.SetFreeBytes(capturetest.VolumeSize)
	attacker.requireDurable(t, sequence)
}

func TestWriterIsUnavailableWhileRefusedBulkBlocksEveryStream(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	w := cluster.NewWriter("proxy")
	uploader := openSession(w)
	uploader.writeExchanges(t, 1)
	const reserveBytes = min(capturetest.VolumeSize/100, 256<<20)
	cluster.Nodes[0].Volume.SetFreeBytes(reserveBytes * 3 / 2)
	testenv.WaitUntil(t, "the writer is unavailable", func() bool {
		if uploader.WaitMemory(newContext(t, 0)) == nil {
			uploader.AppendWire(make([]byte, 1<<20))
		}
		return !w.Available()
	})
	cluster.Nodes[0].Volume.SetFreeBytes(capturetest.VolumeSize)
	testenv.WaitUntil(t, "the writer is available", w.Available)
}
