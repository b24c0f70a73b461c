// Package hrtimer provides timers with the resolution of the kernel's. An idle
// Go runtime rounds a timer up to the millisecond of its epoll timeout, which
// would show as a 1 ms grid in paced reply times.
package hrtimer

import (
	"cmp"
	"container/heap"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Scheduler runs any number of timers on one timerfd.
type Scheduler struct {
	file       *os.File
	descriptor int
	lateness   atomic.Int64

	mutex  sync.Mutex
	timers timerHeap
	closed bool
}

// Timer calls a function at a deadline. It is safe for concurrent use.
type Timer struct {
	scheduler *Scheduler
	callback  func()
	deadline  time.Time
	index     int // in scheduler.timers, or -1
}

// NewScheduler starts a scheduler.
func NewScheduler() (*Scheduler, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	s := &Scheduler{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor}
	go s.run()
	return s, nil
}

// Close stops the scheduler. Pending timers never fire.
func (s *Scheduler) Close() error {
	s.mutex.Lock()
	s.closed = true
	s.mutex.Unlock()
	return s.file.Close()
}

// NewTimer returns a stopped timer that runs callback in a new goroutine.
func (s *Scheduler) NewTimer(callback func()) *Timer {
	return &Timer{scheduler: s, callback: callback, index: -1}
}

// Expedite makes the timer fire no later than deadline. It leaves an earlier
// deadline unchanged, so that a receding timeout costs no system call.
func (t *Timer) Expedite(deadline time.Time) {
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case t.index < 0:
		t.deadline = deadline
		heap.Push(&s.timers, t)
	case deadline.Before(t.deadline):
		t.deadline = deadline
		heap.Fix(&s.timers, t.index)
	default:
		return
	}
	if t.index == 0 {
		s.armLocked()
	}
}

// Stop cancels the timer. Its callback may already be running.
func (t *Timer) Stop() {
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	if t.index >= 0 {
		heap.Remove(&t.scheduler.timers, t.index)
	}
}

func (s *Scheduler) armLocked() {
	if s.closed || len(s.timers) == 0 {
		return
	}
	delay := max(time.Until(s.timers[0].deadline), 1) // zero would disarm the timerfd
	specification := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	if err := unix.TimerfdSettime(s.descriptor, 0, &specification, nil); err != nil {
		panic(fmt.Sprintf("set timerfd to %s: %v", delay, err))
	}
}

func (s *Scheduler) run() {
	var expirationCount [8]byte
	for {
		if _, err := s.file.Read(expirationCount[:]); err != nil {
			return
		}
		s.mutex.Lock()
		for now := time.Now(); len(s.timers) > 0 && !s.timers[0].deadline.After(now); {
			timer := heap.Pop(&s.timers).(*Timer)
			go s.runCallback(timer.callback, timer.deadline)
		}
		s.armLocked()
		s.mutex.Unlock()
	}
}

// runCallback tracks the median lateness by fixed steps, which outliers do not affect.
func (s *Scheduler) runCallback(callback func(), deadline time.Time) {
	const step = 2 * time.Microsecond
	s.lateness.Add(int64(step) * int64(cmp.Compare(time.Since(deadline), s.GetLateness())))
	callback()
}

// GetLateness returns the median delay from a deadline to the start of its callback.
func (s *Scheduler) GetLateness() time.Duration { return time.Duration(s.lateness.Load()) }

// timerHeap implements heap.Interface, ordered by deadline.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline.Before(h[j].deadline) }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(element any) {
	timer := element.(*Timer)
	timer.index = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last], timer.index = nil, -1
	*h = (*h)[:last]
	return timer
}
