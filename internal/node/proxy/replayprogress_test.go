package proxy

import (
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestProgressOfAReplayOutdatesTheCheckpoint(t *testing.T) {
	p := startTestProxy(t)
	a := p.startSession()
	isOutdated := func() (result bool) {
		for _, value := range p.relays.Range {
			result = value.(*relay).owner.hasNewExecutedEnd.Load()
		}
		return result
	}
	a.runCommand("id", "1")
	a.runCommand("trigger", "2 full")
	testenv.WaitUntil(t, "the replicator is told", isOutdated)
	a.endSession()
}
