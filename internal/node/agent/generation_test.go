package agent

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/link"
	"decoysplice/internal/node/agent/spool"
)

func TestOutdatedSlotIsNotAdoptedAfterARestartOfTheAgent(t *testing.T) {
	directory := t.TempDir()
	startTable := func() (*leaseTable, *spool.Spool) {
		l, saved := newReadyLeaseTable(1, nil), spool.Open(directory, nil)
		l.hosts[0].generations.loadSaved(saved, "host", time.Minute)
		return l, saved
	}
	l, saved := startTable()
	target := grantLease(t, l, newRequest(0)).slot
	current := link.RetainedSlot{ID: target.id, Name: target.name, Key: target.key, Generation: 2}
	l.recordGeneration(l.hosts[0], current)
	testenv.RequireNoError(t, saved.Sync(t.Context()))
	testenv.RequireNoError(t, saved.Close())

	l, saved = startTable()
	defer saved.Close()
	outdated := current
	outdated.Generation--
	if adopted := l.adoptSlots(l.hosts[0], []link.RetainedSlot{outdated, current}); adopted[0] != nil || adopted[1] == nil {
		t.Errorf("the adopted slots are %v, expected only the second", adopted)
	}
}
