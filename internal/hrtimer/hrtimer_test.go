package hrtimer

import (
	"testing"
	"time"
)

func TestTimerFiresAtEarliestDeadlineUnlessStopped(t *testing.T) {
	scheduler, err := NewScheduler()
	if err != nil {
		t.Fatal(err)
	}
	defer scheduler.Close()
	stopped := scheduler.NewTimer(func() {})
	stopped.Expedite(time.Now().Add(time.Hour))
	stopped.Stop()

	fired := make(chan time.Time, 2)
	timer := scheduler.NewTimer(func() { fired <- time.Now() })
	timer.Expedite(time.Now().Add(time.Hour))
	deadline := time.Now().Add(20 * time.Millisecond)
	timer.Expedite(deadline)
	if actual := <-fired; actual.Before(deadline) {
		t.Errorf("timer fired %s early", deadline.Sub(actual))
	}
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if len(scheduler.timers) != 0 {
		t.Errorf("%d timers are still scheduled", len(scheduler.timers))
	}
}
