package simulator

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

// scheduler runs tasks in virtual time. It is the only source of time and
// randomness, so a seed determines a whole schedule.
type scheduler struct {
	*rand.Rand
	now       time.Duration
	tasks     taskHeap
	taskCount int
}

type task struct {
	time     time.Duration
	sequence int
	run      func()
}

type taskHeap []*task

func (h taskHeap) Len() int      { return len(h) }
func (h taskHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(t any)   { *h = append(*h, t.(*task)) }

func (h taskHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}

func (h *taskHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// scheduleAt runs tasks with equal dueTime in the order of their scheduling.
func (s *scheduler) scheduleAt(dueTime time.Duration, run func()) {
	s.taskCount++
	heap.Push(&s.tasks, &task{time: max(dueTime, s.now), sequence: s.taskCount, run: run})
}

func (s *scheduler) scheduleAfter(delay time.Duration, run func()) { s.scheduleAt(s.now+delay, run) }

func (s *scheduler) runNextTask() {
	next := heap.Pop(&s.tasks).(*task)
	s.now = next.time
	next.run()
}

func (s *scheduler) drawBool(probability float64) bool { return s.Float64() < probability }

// drawDuration returns at most limit, spread over three orders of magnitude.
func (s *scheduler) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.Int64N(int64(limit>>s.IntN(10)) + 1))
}

func drawElement[T any](s *scheduler, elements ...T) T { return elements[s.IntN(len(elements))] }

// node is a process that can be paused or partitioned.
type node struct {
	name                 string
	resumeTime, healTime time.Duration
}

// link is one direction of a TCP connection. It preserves order, so only
// messages on different links are reordered.
type link struct {
	world     *world
	endpoints [2]*node
	queue     []func()
}

func (w *world) newLink(peer *node) *link {
	return &link{world: w, endpoints: [2]*node{&w.proxy.node, peer}}
}

func (l *link) transmitMessage(receive func()) {
	l.queue = append(l.queue, receive)
	l.world.scheduleAfter(l.world.drawDelay(), l.receiveNext)
}

func (l *link) receiveNext() {
	for _, endpoint := range l.endpoints {
		if availableTime := max(endpoint.resumeTime, endpoint.healTime); availableTime > l.world.now {
			l.world.scheduleAt(availableTime, l.receiveNext)
			return
		}
	}
	receive := l.queue[0]
	l.queue = l.queue[1:]
	receive()
}
