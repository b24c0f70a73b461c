package visit

import (
	"context"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

func (c *modelCluster) waitUntilRecovered(t *testing.T, name string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); c.listOwners()[name].IsRecovering(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Errorf("owner %s has not recovered within a minute", name)
			return
		}
	}
}

// eraseInTurn follows the documented procedure without any further delay.
func (c *modelCluster) eraseInTurn(t *testing.T, names []string) {
	t.Helper()
	for _, name := range names {
		c.startOwner(name, NewDirectory(returnTTL))
		c.waitUntilRecovered(t, name)
	}
}

func TestOwnerRecoversUntilItsBlobsAreCopied(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		writer, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, writer, 2*chunkSize)
		leaveVisit(writer)
		c.eraseInTurn(t, c.listHolderNames())
		c.expectPayloadSizes(t, 2*chunkSize)
	})
}

func TestBlobThatIsSyncedAfterAHoldersRepairHasTwoCopies(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		writer, _ := c.enterVisit(t, newBinding(0))
		defer leaveVisit(writer)
		names, synced := c.rankOwnerNames(), make(chan struct{})
		slowDisk := c.listOwners()[names[1]].disk.(*modelDisk)
		time.Sleep(time.Second)
		slowDisk.waitForSync = func() { <-synced }
		writer.Append(1, protocol.Delta{Operations: []byte("write"), Payload: make([]byte, 9000)})
		time.Sleep(20 * testLatency)
		c.eraseInTurn(t, names[:1])
		close(synced)
		commitDeltas(t, writer)
		c.eraseInTurn(t, names[1:2])
		leaveVisit(writer)
		c.expectPayloadSizes(t, 9000)
	})
}

func TestAnyProxyRepairsOwnersThatHaveNoRepairer(t *testing.T) {
	for _, owners := range []Owners{threeAgents, buildCellOwners(0, "abc", "def")} {
		runOnCluster(t, owners, func(t *testing.T, c *modelCluster) {
			for name := range c.listOwners() {
				c.setLink(linkName{0, name}, linkCut)
				c.setLink(linkName{1, name}, linkCut)
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go c.proxies[2].RunRepairs(ctx, func() int { return 127 })
			writer, _ := c.enterVisit(t, newBinding(0))
			commitDeltas(t, writer, 9000)
			writer.Release()
			defer leaveVisit(writer)
			for _, name := range listVisitOwners(owners) {
				time.Sleep(volunteerDuration)
				c.eraseInTurn(t, []string{name})
			}
			c.expectPayloadSizes(t, 9000)
		})
	}
}

func countBlobFiles(d *Directory) (count int) {
	for range getBlobFiles(d).Range {
		count++
	}
	return count
}

func TestOrphansYieldTheirSpaceAndExpire(t *testing.T) {
	runOnCluster(t, Owners{Agents: []string{"a"}}, func(t *testing.T, c *modelCluster) {
		const sizeInMiB = 3
		d := c.listOwners()["a"]
		d.SetLimits(config.VisitStorage{VisitMiB: 8, SourceMiB: 8, NodeMiB: 8})
		var fileCounts []int
		for source := range 3 {
			writer, _ := c.enterVisit(t, newBinding(source))
			commitDeltas(t, writer, slices.Repeat([]int{1 << 19}, 2*sizeInMiB)...)
			c.cutOffOwner("a")
			leaveVisit(writer)
			time.Sleep(returnTTL + time.Minute)
			c.healNetwork()
			if fileCounts = append(fileCounts, countBlobFiles(d)); d.CountStoredBytes() != 0 {
				t.Errorf("%d bytes count toward the limits after the expiry", d.CountStoredBytes())
			}
		}
		time.Sleep(config.VisitOutageLimit)
		fileCounts = append(fileCounts, countBlobFiles(d))
		if expected := []int{1, 2, 2, 0}; !slices.Equal(fileCounts, expected) {
			t.Errorf("the numbers of files are %v, expected %v", fileCounts, expected)
		}
	})
}
