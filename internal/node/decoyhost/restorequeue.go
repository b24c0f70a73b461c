package decoyhost

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/link"
)

const (
	// restoreQueueLimit bounds the restores that wait.
	restoreQueueLimit = 4096
	// progressInterval is how long a restore waits before its requester is told of the queue's progress.
	progressInterval = 2 * time.Second
)

var errRestoresWaiting = errors.New("speculation yields to the restores of returning visits")

// restoreQueue runs a few restores at a time, for the oldest connections first. It so leaves processors
// to escalations, which take ready slots and do not queue. The zero value is safe for concurrent use.
type restoreQueue struct {
	mutex                        sync.Mutex
	runningCount, completedCount int
	// waiters is sorted by startTime.
	waiters []*restoreWaiter
}

type restoreWaiter struct {
	startTime time.Time
	admitted  chan struct{}
}

// getRestoreLimit follows a change of the process's affinity. A restore also waits for its server's timers.
func getRestoreLimit() int {
	var processors unix.CPUSet
	_ = unix.SchedGetaffinity(0, &processors) // a failure leaves the minimum
	return max(2, processors.Count()/2)
}

// waitForTurn must be followed by finishRestore if it succeeds. After progressInterval, its error
// wraps link.ErrRestoreQueued if other restores have ended meanwhile, or else link.ErrHostNotReady.
func (q *restoreQueue) waitForTurn(ctx context.Context, startTime time.Time) error {
	waiter := &restoreWaiter{startTime: startTime, admitted: make(chan struct{})}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiters) >= restoreQueueLimit {
		return fmt.Errorf("%d restores are waiting", len(q.waiters))
	}
	index, _ := slices.BinarySearchFunc(q.waiters, startTime, func(other *restoreWaiter, _ time.Time) int { return other.startTime.Compare(startTime) })
	q.waiters = slices.Insert(q.waiters, index, waiter)
	q.admitWaitersLocked()
	completedCount := q.completedCount
	q.mutex.Unlock()
	select {
	case <-waiter.admitted:
	case <-time.After(progressInterval):
	case <-ctx.Done():
	}
	q.mutex.Lock()
	if index = slices.Index(q.waiters, waiter); index < 0 {
		return nil
	}
	q.waiters = slices.Delete(q.waiters, index, index+1)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case q.completedCount > completedCount:
		return link.ErrRestoreQueued
	default:
		return fmt.Errorf("no restore has ended within %s: %w", progressInterval, link.ErrHostNotReady)
	}
}

func (q *restoreQueue) finishRestore() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runningCount--
	q.completedCount++
	q.admitWaitersLocked()
}

func (q *restoreQueue) admitWaitersLocked() {
	for limit := getRestoreLimit(); q.runningCount < limit && len(q.waiters) > 0; q.runningCount++ {
		close(q.waiters[0].admitted)
		q.waiters = q.waiters[1:]
	}
}

func (q *restoreQueue) hasWaiters() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiters) > 0
}
