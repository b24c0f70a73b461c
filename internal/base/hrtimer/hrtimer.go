// Package hrtimer provides timers with the resolution of the kernel's. An idle
// Go runtime rounds a timer up to the millisecond of its epoll timeout, which
// would show as a 1 ms grid in paced reply times.
package hrtimer

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// never is the deadline of a stopped timer. Others count nanoseconds from startTime.
const never = math.MaxInt64

// Scheduler runs any number of timers on one timerfd.
type Scheduler struct {
	file       *os.File
	descriptor int
	startTime  time.Time
	lateness   atomic.Int64

	mutex  sync.Mutex
	timers timerHeap
	closed bool
}

// Timer calls a function at a deadline. It is safe for concurrent use.
type Timer struct {
	scheduler *Scheduler
	callback  func()
	// checkTime is the timer's key in the heap. It is at most deadline, which can
	// therefore recede without the scheduler's mutex.
	deadline, checkTime atomic.Int64
	index               int // in scheduler.timers, or -1
}

// NewScheduler starts a scheduler.
func NewScheduler() (*Scheduler, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	s := &Scheduler{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor, startTime: time.Now()}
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
	t := &Timer{scheduler: s, callback: callback, index: -1}
	t.deadline.Store(never)
	t.checkTime.Store(never)
	return t
}

// Reset makes the timer fire at deadline.
func (t *Timer) Reset(deadline time.Time) {
	s := t.scheduler
	offset := int64(deadline.Sub(s.startTime))
	if t.deadline.Store(offset); offset >= t.checkTime.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.updateHeapLocked(t); t.index == 0 {
		s.armLocked()
	}
}

// Suspend cancels a timer that will be reset or stopped later. It is cheaper
// than Stop, but the scheduler may keep a reference to the timer.
func (t *Timer) Suspend() { t.deadline.Store(never) }

// Stop cancels the timer. Its callback may already be running.
func (t *Timer) Stop() {
	t.Suspend()
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	t.scheduler.updateHeapLocked(t)
}

// updateHeapLocked sets the checkTime of t to its deadline.
func (s *Scheduler) updateHeapLocked(t *Timer) {
	t.checkTime.Store(never) // A Reset that the next line misses takes the mutex.
	deadline := t.deadline.Load()
	t.checkTime.Store(deadline)
	switch isQueued := t.index >= 0; {
	case isQueued && deadline == never:
		heap.Remove(&s.timers, t.index)
	case isQueued:
		heap.Fix(&s.timers, t.index)
	case deadline != never:
		heap.Push(&s.timers, t)
	}
}

// armLocked also clears the expirations of the timerfd. Its system call bypasses
// the Go scheduler, which would otherwise wake the runtime's monitor thread.
func (s *Scheduler) armLocked() {
	if s.closed || len(s.timers) == 0 {
		return
	}
	delay := max(s.timers[0].checkTime.Load()-int64(time.Since(s.startTime)), 1) // zero would disarm the timerfd
	specification := unix.ItimerSpec{Value: unix.NsecToTimespec(delay)}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(s.descriptor), 0, uintptr(unsafe.Pointer(&specification)), 0, 0, 0); errno != 0 {
		panic(fmt.Sprintf("set timerfd to %d ns: %v", delay, errno))
	}
}

// run needs no read, because the runtime's poller is edge-triggered.
func (s *Scheduler) run() {
	raw, _ := s.file.SyscallConn()    // It fails only for a nil file.
	_ = raw.Read(func(uintptr) bool { // It returns after Close.
		s.fireTimers()
		return false
	})
}

// fireTimers also passes the timers whose deadline has receded, so that they
// cause no wakeup.
func (s *Scheduler) fireTimers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for now := int64(time.Since(s.startTime)); len(s.timers) > 0; {
		first := s.timers[0]
		deadline := first.deadline.Load()
		if deadline > now && deadline == first.checkTime.Load() {
			break
		}
		if deadline <= now && first.deadline.CompareAndSwap(deadline, never) {
			go s.runCallback(first.callback, s.startTime.Add(time.Duration(deadline)))
		}
		s.updateHeapLocked(first)
	}
	s.armLocked()
}

// runCallback tracks the median lateness by fixed steps, which outliers do not affect.
func (s *Scheduler) runCallback(callback func(), deadline time.Time) {
	const step = 2 * time.Microsecond
	sample, median := time.Since(deadline), s.GetLateness()
	change := step * time.Duration(cmp.Compare(sample, median))
	if median > 4*sample+100*step {
		change = -median / 2 // An overload has ended, and steps would take thousands of timers.
	}
	s.lateness.Store(int64(median + change))
	callback()
}

// GetLateness returns the median delay from a deadline to the start of its callback.
func (s *Scheduler) GetLateness() time.Duration { return time.Duration(s.lateness.Load()) }

// timerHeap implements heap.Interface, ordered by checkTime.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].checkTime.Load() < h[j].checkTime.Load() }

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
