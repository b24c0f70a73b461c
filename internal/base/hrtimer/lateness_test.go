package hrtimer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLatenessRecoversAfterAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var scheduler Scheduler
		for _, phase := range []struct {
			timerCount int
			lateness   time.Duration
		}{{20000, 20 * time.Millisecond}, {10, 50 * time.Microsecond}} {
			for range phase.timerCount {
				scheduler.runCallback(func() {}, time.Now().Add(-phase.lateness))
			}
			if (scheduler.GetLateness() - phase.lateness).Abs() > 400*time.Microsecond {
				t.Errorf("the lateness is %s after %d timers, expected %s", scheduler.GetLateness(), phase.timerCount, phase.lateness)
			}
		}
	})
}
