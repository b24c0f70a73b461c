package integration

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
)

func TestFenceFindsEveryDurableRecordAndSparesOtherSessions(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b", "c")
	owner, backup := cluster.NewWriter("owner"), cluster.NewWriter("backup")
	fenced, other, batches := openSession(owner), openSession(owner), owner.ListUnfinishedBatches()
	fenced.writeExchanges(t, 1)
	durableSequences := make(chan uint64, 1<<20)
	var appendNext func()
	appendNext = func() {
		sequence := fenced.appendRecord(keystrokeSize)
		fenced.NotifyDurable(sequence, func() { durableSequences <- sequence; go appendNext() })
	}
	appendNext()
	positions, err := backup.FenceWriter(t.Context(), cluster.ListCaptures(), "owner", record.Fences{fenced.id: 1}, batches)
	testenv.RequireNoError(t, err)
	other.writeExchanges(t, 20)
	for range len(durableSequences) {
		if sequence := <-durableSequences; sequence > positions[fenced.id] {
			t.Fatalf("record %d is durable, expected none after %d", sequence, positions[fenced.id])
		}
	}
	returned := &session{Stream: owner.ResumeStream(fenced.id, netip.IPv6Loopback(), writer.Position{LastSequence: positions[fenced.id], Epoch: 2})}
	returned.writeExchanges(t, 1)
}

func TestFenceSurvivesPowerLoss(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	backup, id, owner := cluster.NewWriter("backup"), record.NewSessionID(), config.Node{Name: "owner"}
	if !backup.IsWriterLost(t.Context(), cluster.ListCaptures(), owner) {
		t.Fatal("a writer without a connection is not lost")
	}
	testenv.RequireNoError(t, backup.SendFences(t.Context(), cluster.Nodes[0].Node, owner.Name, record.Fences{id: 1}))
	cluster.Nodes[0].CutPower(rand.New(rand.NewPCG(1, 1)))
	cluster.Nodes[0].Start()
	returned := cluster.NewWriter(owner.Name)
	fenced := &session{Stream: returned.OpenStream(id), id: id}
	sequence := fenced.appendRecord(keystrokeSize)
	openSession(returned).writeExchanges(t, 1)
	fenced.requireNotDurable(t, sequence)
}

func TestFenceSurvivesTheReplacementOfEveryDisk(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b")
	backup, id := cluster.NewWriter("backup"), record.NewSessionID()
	for _, member := range cluster.Nodes {
		testenv.RequireNoError(t, backup.SendFences(t.Context(), member.Node, "owner", record.Fences{id: 1}))
	}
	for _, member := range cluster.Nodes {
		eraseDisks(member)
		member.WaitForCatchUp()
	}
	returned := cluster.NewWriter("owner")
	fenced := &session{Stream: returned.OpenStream(id), id: id}
	sequence := fenced.appendRecord(keystrokeSize)
	openSession(returned).writeExchanges(t, 1)
	fenced.requireNotDurable(t, sequence)
}

// The fenced record is expected to become durable, and this test fails when it no longer does.
func TestKnownIssueOfAFenceWhoseHoldersAreErasedAndStopped(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	backup, id := cluster.NewWriter("backup"), record.NewSessionID()
	for _, member := range cluster.Nodes {
		testenv.RequireNoError(t, backup.SendFences(t.Context(), member.Node, "owner", record.Fences{id: 1}))
	}
	cluster.Nodes[1].Stop()
	eraseDisks(cluster.Nodes[0])
	cluster.AddNode("c")
	(&session{Stream: cluster.NewWriter("owner").OpenStream(id), id: id}).writeExchanges(t, 1)
}
