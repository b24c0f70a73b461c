package scheduler

import (
	"sync"
	"sync/atomic"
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

// startClients runs count tasks, each of which repeats work until the result is called.
func startClients(q *queue, count int, work func(*Task)) (stop func()) {
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	for range count {
		clients.Go(func() {
			for task := q.newTask(); !isStopped.Load(); {
				task.RunWork(func() { work(task) })
			}
		})
	}
	return func() {
		isStopped.Store(true)
		clients.Wait()
	}
}

func runShortCommand(*Task) { time.Sleep(quantum) }

func TestPipelinedInputsPassTheQueueOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, packetCount = 100, 16
		q := newSerialQueue()
		upload := q.newTask()
		upload.RunWork(func() { time.Sleep(time.Second) }) // Its virtual time is far ahead.
		defer startClients(q, clientCount, runShortCommand)()
		synctest.Wait()
		startTime := time.Now()
		for range packetCount {
			upload.RunWork(func() { time.Sleep(quantum / packetCount) })
		}
		if duration, limit := time.Since(startTime), 2*(clientCount+2*packetCount)*quantum; duration > limit {
			t.Errorf("%d packets took %s, expected at most %s", packetCount, duration, limit)
		}
	})
}

func TestNewSessionWaitsOnlyForShortWork(t *testing.T) {
	const clientCount = 100
	runLongCommand := func(task *Task) {
		for range 4 {
			task.Yield(time.Now())
			time.Sleep(quantum)
		}
	}
	for name, test := range map[string]struct {
		clientCount      int
		work             func(*Task)
		minimum, maximum time.Duration
	}{
		"idle host":         {0, nil, 0, 0},
		"long computations": {clientCount, runLongCommand, 0, 0},
		"saturated host":    {clientCount, runShortCommand, clientCount / 2 * quantum, 2 * clientCount * quantum},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := newSerialQueue()
			defer startClients(q, test.clientCount, test.work)()
			time.Sleep(2*clientCount*quantum + quantum/2)
			for range 10 {
				time.Sleep(clientCount * quantum)
				startTime := time.Now()
				q.waitForShortWork()
				if waitTime := time.Since(startTime); waitTime < test.minimum || waitTime > test.maximum {
					t.Errorf("%s: the session waited for %s, expected %s to %s", name, waitTime, test.minimum, test.maximum)
				}
			}
		})
	}
}
