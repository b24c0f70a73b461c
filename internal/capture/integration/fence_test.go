package integration

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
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

// The owner is cut off while its session is fenced on the first two nodes. It returns to the
// third, which has no fence, and the first, which has lost it.
func TestFenceAppliesWhileItsOnlyRemainingHolderIsStopped(t *testing.T) {
	for _, name := range []string{"erased", "restored", "replaced by another node", "replaced by more nodes than a writer uses"} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, fastRepair, "a", "b", "c")
			first, holder, uninformed := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			first.Stop()
			random := rand.New(rand.NewPCG(1, 1))
			earlierVolume := first.Volume.SimulatePowerLoss(random)
			first.CutPower(random)
			first.Start()
			testenv.WaitUntil(t, "the disk has a later version", func() bool {
				earlier, _ := fs.ReadFile(earlierVolume, "version")
				current, _ := fs.ReadFile(first.Volume, "version")
				return !bytes.Equal(current, earlier)
			})
			restartNodes(first)
			owner, backup := cluster.NewWriter("owner"), cluster.NewWriter("backup")
			fenced, unfenced := openSession(owner), openSession(owner)
			owner.SetNodes([]config.Capture{first.Capture, uninformed.Capture})
			fenced.writeExchanges(t, 1)
			owner.SetNodes(nil)
			testenv.WaitUntil(t, "the owner is cut off", func() bool {
				return backup.IsWriterLost(t.Context(), cluster.ListCaptures(), config.Node{Name: "owner"})
			})
			for _, member := range []*capturetest.Node{first, holder} {
				testenv.RequireNoError(t, backup.SendFences(t.Context(), member.Node, "owner", record.Fences{fenced.id: 1}))
			}
			capturetest.StopNodes(first, holder)
			switch name {
			case "erased":
				eraseDisks(first)
			case "restored":
				first.Volume = earlierVolume
				first.Start()
			case "replaced by more nodes than a writer uses":
				for index := range replica.SubsetSize + 1 {
					cluster.AddNode(fmt.Sprint("added-", index))
				}
				cluster.Nodes = cluster.Nodes[1:]
			default:
				cluster.AddNode("d")
				cluster.Nodes = cluster.Nodes[1:]
			}

			owner.SetNodes(cluster.ListCaptures())
			fencedSequence, unfencedSequence := fenced.appendRecord(keystrokeSize), unfenced.appendRecord(keystrokeSize)
			testenv.RequireNoError(t, owner.Flush(newContext(t, time.Minute)))
			fenced.requireNotDurable(t, fencedSequence)
			testenv.WaitUntil(t, "a new session is served", func() bool {
				added := openSession(owner)
				return added.WaitDurable(newContext(t, time.Second), added.appendRecord(keystrokeSize)) == nil
			})
			holder.Start()
			unfenced.requireDurable(t, unfencedSequence)
			fenced.requireNotDurable(t, fencedSequence)
		})
	}
}

func TestSessionContinuesAfterARestartBesideAStoppedNode(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b", "c")
	attacker, restarted := openSession(cluster.NewWriter("owner")), cluster.Nodes[0]
	attacker.writeExchanges(t, 1)
	cluster.Nodes[1].Stop()
	for seed := range uint64(3) {
		attacker.writeExchanges(t, 1)
		restarted.CutPower(rand.New(rand.NewPCG(seed, 1)))
		restarted.Start()
	}
	attacker.writeExchanges(t, 1)
}

// The first node's disk is younger than one session, which stalls, and older than the other.
func TestAddedNodeDoesNotStallASessionThatIsYoungerThanTwoDisks(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b", "c")
	owner := cluster.NewWriter("owner")
	older := openSession(owner)
	older.writeExchanges(t, 1)
	cluster.Nodes[2].Stop()
	eraseDisks(cluster.Nodes[0])
	var younger *session
	testenv.WaitUntil(t, "a new session is served", func() bool {
		younger = openSession(owner)
		return younger.WaitDurable(newContext(t, time.Second), younger.appendRecord(keystrokeSize)) == nil
	})
	olderSequence := older.appendRecord(keystrokeSize)

	added := cluster.AddNode("d")
	owner.SetNodes(cluster.ListCaptures())
	testenv.WaitUntil(t, "the owner is connected to the added node", func() bool {
		return !cluster.NewWriter("backup").IsWriterLost(t.Context(), []config.Capture{added.Capture}, config.Node{Name: "owner"})
	})
	younger.writeExchanges(t, 20)
	older.requireNotDurable(t, olderSequence)
	cluster.Nodes[2].Start()
	older.requireDurable(t, olderSequence)
}
