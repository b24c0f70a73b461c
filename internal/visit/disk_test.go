package visit

import (
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
)

func (c *modelCluster) startOnDisk(path string) (closeStore func()) {
	next := NewDirectory(returnTTL)
	defer c.startOwner("single", next)
	return next.OpenStore(path)
}

func TestBlobsOutliveTheProcessButNotTheVisit(t *testing.T) {
	path := t.TempDir()
	runOnCluster(t, Owners{Agents: []string{"single"}}, func(t *testing.T, c *modelCluster) {
		closeStore := c.startOnDisk(path)
		m, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, m, 700_000)
		commitDeltas(t, m, 10)
		leaveVisit(m)
		closeStore()
		defer c.startOnDisk(path)()
		c.expectPayloadSizes(t, 700_000, 10)
		time.Sleep(returnTTL + time.Second)
		if files, err := os.ReadDir(filepath.Join(path, blobDirectoryName)); err != nil || len(files) > 0 {
			t.Errorf("the expired visit has left %v, with the error %v", files, err)
		}
	})
}

func TestOnlyTheFilesOfThePreviousProcessAreIntact(t *testing.T) {
	path, copyPath := t.TempDir(), t.TempDir()
	expectPhase := func(description, path string, expected recoveryPhase, isRepaired bool) {
		d := NewDirectory(returnTTL)
		defer d.OpenStore(path)()
		if d.recovery.Phase != expected {
			t.Errorf("%s has the phase %d, expected %d", description, d.recovery.Phase, expected)
		}
		if isRepaired {
			d.finishRepair(repairResult{})
		}
	}
	expectPhase("a new directory", path, recoveryBlank, false)
	expectPhase("a directory without a repair", path, recoveryOutdated, true)
	expectPhase("a repaired directory", path, recoveryIntact, false)
	testenv.RequireNoError(t, os.CopyFS(copyPath, os.DirFS(path)))
	earlier, err := os.ReadFile(filepath.Join(path, storeFileName))
	testenv.RequireNoError(t, err)
	expectPhase("an intact directory", path, recoveryIntact, false)
	expectPhase("a copy", copyPath, recoveryOutdated, false)
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(path, storeFileName), earlier, 0o600))
	expectPhase("an earlier database", path, recoveryOutdated, false)
}

// The release has written the file at synctest's start time. The visits of the sources 0 to 2
// have a slot with a write, a slot without one, and a write that only a backup has.
func TestStoreOfRelease8d213c5Opens(t *testing.T) {
	compressed, err := os.Open("testdata/visits-8d213c5.db.gz")
	testenv.RequireNoError(t, err)
	defer compressed.Close()
	reader, err := gzip.NewReader(compressed)
	testenv.RequireNoError(t, err)
	content, err := io.ReadAll(reader)
	testenv.RequireNoError(t, err)
	path := t.TempDir()
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(path, storeFileName), content, 0o600))
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(1)
		defer c.directories["agent-0"].OpenStore(path)()
		for sourceIndex, expected := range []struct {
			slot    Slot
			isDirty bool
			err     error
		}{{slot: testSlot, isDirty: true}, {slot: testSlot}, {err: ErrLost}} {
			m := c.joinVisit(sourceIndex)
			if state, err := m.Enter(t.Context()); state.Slot != expected.slot || state.IsDirty() != expected.isDirty || !errors.Is(err, expected.err) {
				t.Errorf("source %d has the state %+v and the error %v, expected %+v", sourceIndex, state, err, expected)
			}
			leaveVisit(m)
		}
	})
}

func TestOrphansOutliveTheProcess(t *testing.T) {
	path := t.TempDir()
	runOnCluster(t, Owners{Agents: []string{"single"}}, func(t *testing.T, c *modelCluster) {
		closeStore := c.startOnDisk(path)
		m, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, m, 9000)
		c.cutOffOwner("single")
		time.Sleep(returnTTL + time.Minute)
		closeStore()
		defer c.startOnDisk(path)()
		time.Sleep(returnTTL + time.Minute)
		c.healNetwork()
		time.Sleep(2 * time.Second)
		leaveVisit(m)
		c.expectPayloadSizes(t, 9000)
	})
}
