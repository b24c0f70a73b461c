package commit

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var testTimeouts = Timeouts{Release: 150 * time.Millisecond, Takeover: 400 * time.Millisecond}

type event struct {
	time   time.Duration
	serial int
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].serial < q[j].serial
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// process is one incarnation of a node.
type process struct {
	name             string
	isDead, isPaused bool
	backlog          []func()
	// maxReadDelay is that of each read from a pipe, as on a busy machine.
	maxReadDelay time.Duration
	arbiter      *Arbiter
	proxy        *proxyModel
}

// world is a cluster with a simulated clock and network.
type world struct {
	t          *testing.T
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	serial     int
	maxLatency time.Duration
	// byteTime is what each byte of a message occupies its pipe for.
	byteTime   time.Duration
	processes  map[string]*process
	proxyNames []string
	arbiters   []Candidate
	// isCut is keyed by sender and receiver.
	isCut    map[[2]string]bool
	sessions []*sessionModel
}

func newWorld(t *testing.T, seed uint64, proxyCount, switchCount, captureCount int) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), maxLatency: 2 * time.Millisecond, processes: map[string]*process{}, isCut: map[[2]string]bool{}}
	for index := range switchCount {
		w.arbiters = append(w.arbiters, Candidate{Name: fmt.Sprint("switch", index), IsSwitch: true})
	}
	for index := range captureCount {
		w.arbiters = append(w.arbiters, Candidate{Name: fmt.Sprint("capture", index), Machine: fmt.Sprint("machine", index)})
	}
	for index := range proxyCount {
		w.proxyNames = append(w.proxyNames, fmt.Sprint("proxy", index))
	}
	for _, name := range w.listNames() {
		w.startProcess(name)
	}
	return w
}

func (w *world) listNames() []string {
	names := slices.Clone(w.proxyNames)
	for _, candidate := range w.arbiters {
		names = append(names, candidate.Name)
	}
	return names
}

func (w *world) startProcess(name string) {
	started := &process{name: name}
	if w.processes[name] = started; slices.Contains(w.proxyNames, name) {
		started.proxy = newProxyModel(w, started)
	} else {
		started.arbiter = NewArbiter(w.random.Uint64(), 1000)
	}
}

func (w *world) killProcess(name string) {
	killed := w.processes[name]
	if killed.isDead = true; killed.proxy != nil {
		for _, conn := range killed.proxy.connections {
			conn.sendEnd(killed)
		}
	}
}

func (w *world) resumeProcess(name string) {
	resumed := w.processes[name]
	backlog := resumed.backlog
	resumed.isPaused, resumed.backlog = false, nil
	for _, run := range backlog {
		w.runOn(resumed, w.drawLatency(), run)
	}
}

func (w *world) isolateNode(name string) {
	for _, other := range w.listNames() {
		w.isCut[[2]string{name, other}], w.isCut[[2]string{other, name}] = true, true
	}
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + delay, w.serial, run})
}

// runOn delays run while target is paused, and drops it if that is dead.
func (w *world) runOn(target *process, delay time.Duration, run func()) {
	w.schedule(delay, func() {
		if target.isPaused {
			target.backlog = append(target.backlog, run)
		} else if !target.isDead {
			run()
		}
	})
}

func (w *world) runFor(duration time.Duration) {
	endTime := w.now + duration
	for len(w.events) > 0 && w.events[0].time <= endTime {
		next := heap.Pop(&w.events).(event)
		w.now = next.time
		next.run()
	}
	w.now = endTime
}

func (w *world) drawLatency() time.Duration {
	return time.Duration(w.random.Int64N(int64(w.maxLatency)))
}

// askArbiter loses, reorders and repeats messages.
func (w *world) askArbiter(asker *process, name string, request Message, handleReply func(string, Message)) {
	if w.isCut[[2]string{asker.name, name}] {
		return
	}
	deliver := func() {
		target := w.processes[name]
		w.runOn(target, 0, func() {
			if reply := target.arbiter.HandleRequest(request); !w.isCut[[2]string{name, asker.name}] {
				w.runOn(asker, w.drawLatency(), func() { handleReply(name, reply) })
			}
		})
	}
	if w.schedule(w.drawLatency(), deliver); w.random.IntN(20) == 0 {
		w.schedule(time.Duration(w.random.Int64N(int64(3*time.Second))), deliver)
	}
}

// pipe is one direction of a TCP connection: a cut delays its messages.
type pipe struct {
	world    *world
	from, to *process
	queue    []func()
	// idleTime is when the last message has been transmitted.
	idleTime time.Duration
}

func (p *pipe) send(size int, deliver func()) {
	w := p.world
	p.idleTime = max(p.idleTime, w.now) + time.Duration(size)*w.byteTime
	w.schedule(p.idleTime-w.now, func() {
		if p.queue = append(p.queue, deliver); len(p.queue) == 1 {
			w.runOn(p.to, w.drawLatency()+time.Duration(w.random.Int64N(int64(p.to.maxReadDelay)+1)), p.deliverMessages)
		}
	})
}

func (p *pipe) deliverMessages() {
	if p.world.isCut[[2]string{p.from.name, p.to.name}] {
		p.world.runOn(p.to, 50*time.Millisecond, p.deliverMessages)
		return
	}
	for range 1 + p.world.random.IntN(len(p.queue)) {
		p.queue[0]()
		p.queue = p.queue[1:]
	}
	if len(p.queue) > 0 {
		p.world.runOn(p.to, p.world.drawLatency(), p.deliverMessages)
	}
}
