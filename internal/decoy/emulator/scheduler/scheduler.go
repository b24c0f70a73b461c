// Package scheduler shares a host's processors among emulated sessions by start-time
// fair queuing. The runtime alone gives each busy goroutine 10 ms in turn, so that a
// short command would wait for all of them.
package scheduler

import (
	"cmp"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// quantum is the run time after which Yield lets other tasks run.
	quantum = 500 * time.Microsecond
	// permitTimeout frees the permit of a task that blocks, hangs or cannot yield.
	permitTimeout = 50 * time.Millisecond
)

type queue struct {
	getPermitCount func() int

	mutex        sync.Mutex
	runningCount int
	// virtualTime is the lowest one of the waiting tasks at the latest grant.
	virtualTime time.Duration
	// waiting is ordered by virtual time, and then by arrival.
	waiting []*Task
	// requestCount and grantCount number the requests for permits, and the grants.
	requestCount, grantCount uint64
}

// With the extra permit, one task that cannot yield delays no other.
var processQueue = queue{getPermitCount: func() int { return runtime.GOMAXPROCS(0) + 1 }}

// Task is the work of one session. Only IsWaiting is safe for concurrent use.
type Task struct {
	queue     *queue
	granted   chan struct{}
	timer     *time.Timer
	startTime time.Time
	isWaiting atomic.Bool
	// requestIndex is the queue's requestCount at the latest request.
	requestIndex uint64
	// virtualTime rises by the task's run time. An idle task saves no credit.
	virtualTime time.Duration
}

// NewTask returns a task that competes with all others of the process.
func NewTask() *Task { return processQueue.newTask() }

func (q *queue) newTask() *Task { return &Task{queue: q, granted: make(chan struct{}, 1)} }

// RunWork calls work once the task has a permit.
func (t *Task) RunWork(work func()) {
	t.acquirePermit()
	defer t.releasePermit()
	work()
}

// Yield lets other tasks run if this one has used its quantum. Outside RunWork, it does nothing.
func (t *Task) Yield(now time.Time) (hasYielded bool) {
	if t.timer == nil || now.Sub(t.startTime) < quantum {
		return false
	}
	t.releasePermit()
	t.acquirePermit()
	return true
}

// IsWaiting reports whether the task waits for a permit.
func (t *Task) IsWaiting() bool { return t.isWaiting.Load() }

func (t *Task) acquirePermit() {
	q := t.queue
	q.mutex.Lock()
	q.requestCount++
	t.virtualTime, t.requestIndex = max(t.virtualTime, q.virtualTime), q.requestCount
	t.isWaiting.Store(true)
	index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].virtualTime > t.virtualTime })
	q.waiting = slices.Insert(q.waiting, index, t)
	q.grantPermitsLocked()
	q.mutex.Unlock()
	isContended := t.IsWaiting()
	if <-t.granted; isContended {
		runtime.Gosched() // Otherwise tasks pass the processor on, ahead of the goroutines that do I/O.
	}
	t.startTime, t.timer = time.Now(), time.AfterFunc(permitTimeout, q.freePermit)
}

func (t *Task) releasePermit() {
	t.virtualTime += time.Since(t.startTime)
	if t.timer.Stop() {
		t.queue.freePermit()
	}
	t.timer = nil
}

func (q *queue) freePermit() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runningCount--
	q.grantPermitsLocked()
}

// grantPermitsLocked gives every second permit to the longest waiter. New tasks do not advance
// virtualTime, so a steady stream of them would precede every task that has already run.
func (q *queue) grantPermitsLocked() {
	for len(q.waiting) > 0 && q.runningCount < q.getPermitCount() {
		next := q.waiting[0]
		q.runningCount, q.grantCount, q.virtualTime = q.runningCount+1, q.grantCount+1, next.virtualTime
		if q.grantCount%2 == 0 {
			next = slices.MinFunc(q.waiting, func(a, b *Task) int { return cmp.Compare(a.requestIndex, b.requestIndex) })
		}
		q.waiting = slices.DeleteFunc(q.waiting, func(other *Task) bool { return other == next })
		next.isWaiting.Store(false)
		next.granted <- struct{}{}
	}
}
