package visit

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// loseHoldersBeforeCommit cuts m off once its blob is synced and before any owner has the record that
// names it. Each holder then loses its disk, long after the repair of the previous one.
func (c *modelCluster) loseHoldersBeforeCommit(t *testing.T, m *Member, startWrite func()) {
	t.Helper()
	time.Sleep(time.Second)
	previous := m.GetStatus().listBlobs()
	for startWrite(); slices.Equal(m.GetStatus().listBlobs(), previous); {
		time.Sleep(testLatency / 4)
	}
	for _, name := range c.rankOwnerNames() {
		c.setLink(linkName{2, name}, linkCut)
	}
	holderNames := c.listHolderNames()
	if len(holderNames) != copyCount {
		t.Errorf("the holders are %v, expected %d", holderNames, copyCount)
	}
	for _, name := range holderNames {
		c.startOwner(name, NewDirectory(returnTTL))
		time.Sleep(10 * time.Second)
	}
	if !m.GetStatus().IsPending {
		t.Error("the change was committed before the losses")
	}
	c.healNetwork()
}

func TestPendingSegmentSurvivesTheLossOfEachHolderInTurn(t *testing.T) {
	for name, earlierSizes := range map[string][]int{"first delta": nil, "after a tail": {100}, "extended segment": {9000}} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
				const size = 20_000
				m, _ := c.enterVisit(t, newBinding(0))
				version := commitDeltas(t, m, earlierSizes...).Version + 1
				c.loseHoldersBeforeCommit(t, m, func() { m.Append(version, protocol.Delta{Payload: make([]byte, size)}) })
				testenv.RequireNoError(t, m.WaitForVersion(t.Context(), version))
				leaveVisit(m)
				c.expectPayloadSizes(t, append(earlierSizes, size)...)
			})
		})
	}
}

func TestPendingArchiveSurvivesTheLossOfEachHolderInTurn(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		content := strings.Repeat("x", 20_000)
		m, _ := c.enterVisit(t, newBinding(0))
		defer leaveVisit(m)
		commitDeltas(t, m, 100, 100)
		slot := Slot{Decoy: "full", SessionID: m.GetBinding().SessionID}
		m.SetSlot(slot, 2)
		m.MarkDirty(slot)
		basis, err := m.ReadCommittedState(t.Context())
		testenv.RequireNoError(t, err)
		saved := make(chan error, 1)
		c.loseHoldersBeforeCommit(t, m, func() {
			go func() {
				saved <- m.SaveArchive(t.Context(), basis, basis.GetChangeSequence(basis.Slot), strings.NewReader(content), false)
			}()
		})
		testenv.RequireNoError(t, <-saved)
		archive := m.OpenArchive(t.Context(), m.GetStatus().State)
		defer archive.Close()
		if read, err := io.ReadAll(archive); err != nil || string(read) != content {
			t.Errorf("the archive has %d bytes and the error %v, expected %d", len(read), err, len(content))
		}
	})
}

func TestRepairCopiesOnlyIntactFramesThatCanStillCommit(t *testing.T) {
	const blobID = 2
	buildFrame := func(number uint64) []byte {
		return newEntry(number, "", protocol.Delta{Payload: make([]byte, 100)}).appendFrame(nil)
	}
	frameSize := len(buildFrame(1))
	for name, test := range map[string]struct {
		data          []byte
		expectedSizes []int
	}{
		"superseded": {buildFrame(1), []int{frameSize}},
		"torn end":   {slices.Concat(buildFrame(2), buildFrame(3)[:frameSize-1], []byte{1}), []int{2 * frameSize, frameSize}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
				m, _ := c.enterVisit(t, newBinding(0))
				commitDeltas(t, m, 100)
				leaveVisit(m)
				key, names := NewKey(newBinding(0)), c.rankOwnerNames()
				source := c.listOwners()[names[0]]
				source.updateEntry(key, func(*entry) { addBlobCopyLocked(source, blobName{key, blobID}, test.data) })
				c.proxies[0].repairDue.notify()
				time.Sleep(time.Second)
				var sizes []int
				for _, name := range names {
					c.listOwners()[name].updateEntry(key, func(e *entry) {
						if stored := e.blobs[blobID]; stored != nil {
							sizes = append(sizes, int(stored.size))
						}
					})
				}
				if !slices.Equal(sizes, test.expectedSizes) {
					t.Errorf("the copies have the sizes %v, expected %v", sizes, test.expectedSizes)
				}
			})
		})
	}
}
