package workers

import (
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestBlockedTasksDoNotDelayOthers(t *testing.T) {
	const taskCount = 4 * idleLimit
	var pool Pool
	for range 3 {
		var started, finished sync.WaitGroup
		started.Add(taskCount)
		finished.Add(taskCount)
		for range taskCount {
			pool.Go(func() {
				started.Done()
				started.Wait()
				pool.Go(finished.Done)
			})
		}
		finished.Wait()
	}
	testenv.WaitUntil(t, "exactly idleLimit workers are idle", func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return len(pool.idle) == idleLimit
	})
}
