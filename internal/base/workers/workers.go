// Package workers runs short tasks on reused goroutines. Unlike a go statement,
// a task finds a stack that has already grown and is in the CPU's cache, and a
// burst of tasks needs no goroutine switch between them.
package workers

import (
	"slices"
	"sync"
)

// idleLimit bounds the goroutines that wait for a task.
const idleLimit = 256

// Pool starts tasks in order. A task may block: whenever one is queued, another
// worker is on its way to the queue. The zero value is ready for concurrent use.
type Pool struct {
	mutex sync.Mutex
	// tasks holds the queued tasks from nextIndex on.
	tasks     []func()
	nextIndex int
	// idle holds the wakeup channels of the waiting workers, most recent last.
	idle []chan struct{}
	// isWaking is set while a worker has been woken and has not seen the queue.
	isWaking bool
}

// Go runs task concurrently. It does not block, so the caller bounds its tasks.
func (p *Pool) Go(task func()) {
	p.mutex.Lock()
	p.tasks = append(p.tasks, task)
	p.unlockAndWake()
}

// unlockAndWake releases the mutex, and makes sure that a queued task has a worker.
func (p *Pool) unlockAndWake() {
	if p.isWaking || len(p.tasks) == 0 {
		p.mutex.Unlock()
		return
	}
	p.isWaking = true
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker()
		return
	}
	wakeup := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	wakeup <- struct{}{}
}

func (p *Pool) runWorker() {
	for wakeup := make(chan struct{}, 1); ; <-wakeup {
		p.mutex.Lock()
		for p.isWaking = false; len(p.tasks) > 0; p.mutex.Lock() {
			task := p.takeTaskLocked()
			p.unlockAndWake()
			task()
		}
		if len(p.idle) == idleLimit {
			p.mutex.Unlock()
			return
		}
		p.idle = append(p.idle, wakeup)
		p.mutex.Unlock()
	}
}

func (p *Pool) takeTaskLocked() func() {
	task := p.tasks[p.nextIndex]
	if p.nextIndex++; 2*p.nextIndex >= len(p.tasks) {
		p.tasks, p.nextIndex = slices.Delete(p.tasks, 0, p.nextIndex), 0
	}
	return task
}
