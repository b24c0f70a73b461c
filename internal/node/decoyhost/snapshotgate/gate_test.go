package snapshotgate

import (
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/link"
)

func TestSnapshotNeedsIdleSessionsAndFlagsTheirNextOutputs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate Gate
		expectOpen := func(useCount int, expected bool) {
			t.Helper()
			if gate.IsOpen(useCount) != expected {
				t.Fatalf("IsOpen(%d) is %t", useCount, !expected)
			}
		}
		first, second := gate.OpenSession(), gate.OpenSession()
		expectOpen(2, false)
		time.Sleep(link.SessionIdleTime)
		expectOpen(3, false)
		attempt, isBegun := gate.BeginSnapshot(2)
		if !isBegun || attempt.IsInterrupted() || !first.RecordOutput() || !attempt.IsInterrupted() || first.RecordOutput() || !second.RecordOutput() {
			t.Fatal("expected one flag for each session, and the interruption of the snapshot")
		}
		attempt.End()
		expectOpen(2, false)
		first.Close()
		second.Close()
		expectOpen(0, true)
	})
}

func TestRetriesFreezeAConnectedSlotForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const attemptDuration, testDuration = 2 * time.Second, time.Hour
		var gate Gate
		session := gate.OpenSession()
		var frozenDuration time.Duration
		for startTime := time.Now(); time.Since(startTime) < testDuration; time.Sleep(time.Second) {
			if attempt, isBegun := gate.BeginSnapshot(1); isBegun {
				time.Sleep(attemptDuration)
				attempt.End()
				frozenDuration += attemptDuration
			} else if frozenDuration > 0 && frozenDuration < freezeBurst {
				t.Fatalf("an attempt was refused after %s, expected a burst of %s", frozenDuration, freezeBurst)
			}
		}
		if share := testDuration / freezeDivisor; frozenDuration > share+2*freezeBurst || frozenDuration < share/2 {
			t.Errorf("the slot was frozen for %s, expected about %s", frozenDuration, share)
		}
		if session.Close(); !gate.IsOpen(0) {
			t.Error("the budget delays the snapshot of a departed visit")
		}
	})
}
