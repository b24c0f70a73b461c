package hrtimer

import (
	"sync"
	"testing"
	"time"
)

func TestTimerFiresAtDeadlineUnlessStopped(t *testing.T) {
	scheduler, err := NewScheduler()
	if err != nil {
		t.Fatal(err)
	}
	defer scheduler.Close()
	stopped := scheduler.NewTimer(func() {})
	stopped.Reset(time.Now().Add(time.Hour))
	stopped.Stop()

	fired := make(chan time.Time, 2)
	timer := scheduler.NewTimer(func() { fired <- time.Now() })
	timer.Reset(time.Now().Add(time.Hour))
	deadline := time.Now().Add(20 * time.Millisecond)
	timer.Reset(deadline)
	if actual := <-fired; actual.Before(deadline) {
		t.Errorf("timer fired %s early", deadline.Sub(actual))
	}
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if len(scheduler.timers) != 0 {
		t.Errorf("%d timers are still scheduled", len(scheduler.timers))
	}
}

func TestRecedingAndSuspendedDeadlinesDoNotFire(t *testing.T) {
	scheduler, err := NewScheduler()
	if err != nil {
		t.Fatal(err)
	}
	defer scheduler.Close()
	fired := make(chan time.Time, 1)
	receding := scheduler.NewTimer(func() { fired <- time.Now() })
	suspended := scheduler.NewTimer(func() { t.Error("a suspended timer fired") })
	scheduler.mutex.Lock()
	for _, timer := range []*Timer{receding, suspended} {
		timer.deadline.Store(0)
		scheduler.updateHeapLocked(timer)
	}
	scheduler.armLocked()
	deadline := time.Now().Add(20 * time.Millisecond)
	receding.Reset(deadline)
	suspended.Suspend()
	scheduler.mutex.Unlock()
	if actual := <-fired; actual.Before(deadline) {
		t.Errorf("timer fired %s early", deadline.Sub(actual))
	}
}

func TestConcurrentResetsAreNotLost(t *testing.T) {
	scheduler, err := NewScheduler()
	if err != nil {
		t.Fatal(err)
	}
	defer scheduler.Close()
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			fired := make(chan struct{})
			timer := scheduler.NewTimer(func() { fired <- struct{}{} })
			for index := range 2000 {
				timer.Reset(time.Now().Add(time.Hour))
				timer.Suspend()
				timer.Reset(time.Now().Add(time.Duration(index%20) * time.Microsecond))
				<-fired
			}
		})
	}
	group.Wait()
}
