package scheduler

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// In these tests, time is simulated, and a sleep stands for computation.

func newSerialQueue() *queue { return &queue{getPermitCount: func() int { return 1 }} }

func measureWait(task *Task) (waitTime time.Duration) {
	startTime := time.Now()
	task.RunWork(func() { waitTime = time.Since(startTime) })
	return waitTime
}

func TestShortWorkPrecedesBusyTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyCount, stepCount = 100, 50
		q := newSerialQueue()
		var busy sync.WaitGroup
		for range busyCount {
			busy.Go(func() {
				task := q.newTask()
				task.RunWork(func() {
					for range stepCount {
						time.Sleep(quantum)
						task.Yield(time.Now())
					}
				})
			})
		}
		synctest.Wait()
		if waitTime := measureWait(q.newTask()); waitTime > busyCount*quantum {
			t.Errorf("the task waited for %s, expected at most one quantum of each of %d tasks", waitTime, busyCount)
		}
		busy.Wait()
	})
}

func TestHungTaskLosesItsPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, resumed := newSerialQueue(), make(chan struct{})
		go q.newTask().RunWork(func() { <-resumed })
		synctest.Wait()
		if waitTime := measureWait(q.newTask()); waitTime != permitTimeout {
			t.Errorf("the task waited for %s, expected %s", waitTime, permitTimeout)
		}
		close(resumed)
		if synctest.Wait(); q.runningCount != 0 {
			t.Errorf("%d permits are taken, expected 0", q.runningCount)
		}
	})
}

func TestNewTasksDoNotStarveAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, duration = 4, 20 * time.Second
		q, endTime := newSerialQueue(), time.Now().Add(duration)
		var clients sync.WaitGroup
		defer clients.Wait()
		for range clientCount {
			clients.Go(func() {
				for time.Now().Before(endTime) {
					q.newTask().RunWork(func() { time.Sleep(quantum) })
				}
			})
		}
		upload := q.newTask()
		upload.RunWork(func() { time.Sleep(quantum) })
		if waitTime, limit := measureWait(upload), 2*(clientCount+1)*quantum; waitTime > limit {
			t.Errorf("the task waited for %s, expected at most %s", waitTime, limit)
		}
	})
}
