package snapshotgate

import (
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/link"
)

func TestSnapshotNeedsIdleSessionsAndYieldsToThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate Gate
		expectOpen := func(useCount int, expected bool) {
			t.Helper()
			if gate.IsOpen(useCount, PriorityNormal) != expected {
				t.Fatalf("IsOpen(%d) is %t", useCount, !expected)
			}
		}
		first, second := gate.OpenSession(), gate.OpenSession()
		expectOpen(2, false)
		time.Sleep(link.SessionIdleTime)
		expectOpen(3, false)
		attempt, isBegun := gate.BeginSnapshot(2, PriorityNormal)
		wasInterrupted := attempt.IsInterrupted()
		if first.RecordMessage(); !isBegun || wasInterrupted || !attempt.IsInterrupted() {
			t.Fatal("expected a snapshot that only the message interrupts")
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
			if attempt, isBegun := gate.BeginSnapshot(1, PriorityNormal); isBegun {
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
		if session.Close(); !gate.IsOpen(0, PriorityNormal) {
			t.Error("the budget delays the snapshot of a departed visit")
		}
	})
}

func TestUrgentSnapshotsTakeATwentiethOfABusySlotsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const attemptDuration, testDuration = 200 * time.Millisecond, time.Minute
		var gate Gate
		session := gate.OpenSession()
		var frozenDuration time.Duration
		for startTime := time.Now(); time.Since(startTime) < testDuration; time.Sleep(100 * time.Millisecond) {
			session.RecordMessage()
			if attempt, isBegun := gate.BeginSnapshot(1, PriorityUrgent); isBegun {
				time.Sleep(attemptDuration)
				if session.RecordMessage(); attempt.IsInterrupted() {
					t.Fatal("a message has interrupted an urgent snapshot")
				}
				attempt.End()
				frozenDuration += attemptDuration
			}
		}
		if share := testDuration / freezeDivisor; frozenDuration > share+attemptDuration || frozenDuration < share/2 {
			t.Errorf("the slot was frozen for %s, expected about %s", frozenDuration, share)
		}
	})
}

func TestUrgentSnapshotHoldsInputsAndMayBeRepeatedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate Gate
		session := gate.OpenSession()
		attempt, _ := gate.BeginSnapshot(1, PriorityUrgent)
		time.AfterFunc(time.Second, attempt.End)
		startTime := time.Now()
		if session.AdmitInput(); time.Since(startTime) != time.Second {
			t.Errorf("the input has waited %s, expected the snapshot's second", time.Since(startTime))
		}
		if gate.IsOpen(1, PriorityUrgent) || !gate.IsOpen(1, PriorityRepeated) {
			t.Error("expected the budget to refuse a new snapshot, but no repetition")
		}
	})
}
