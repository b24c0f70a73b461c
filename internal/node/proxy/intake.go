package proxy

import (
	"context"
	"errors"
	"math"
	"net/netip"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
)

const (
	// intakeInterval is the period to which an allowance applies.
	intakeInterval = 100 * time.Millisecond
	// intakeTimeout is the wait after which a new connection is refused.
	intakeTimeout = 10 * time.Second
	// intakeQueueLimit is the number of waiting connections from which a source
	// can have only one.
	intakeQueueLimit = 4096
	// congestionDelay is the queueing delay from which an open is slow. An interval
	// is congested if most of its opens are, and not just those of one decoy host.
	congestionDelay = 20 * time.Millisecond
	// sustainedIntervalCount is the length of a congestion that is not a burst.
	sustainedIntervalCount = 12
	// congestionWeight is the number of other intervals that offset a congested one.
	congestionWeight = 4
	// The allowances for each processor. The minimum exceeds the arrivals at the peak load.
	initialAllowance, minAllowance = 8, 3
	// crowdedCount is the number of connections for each processor from which
	// they, and not another program, explain a sustained congestion.
	crowdedCount = 64
)

var errOverloaded = errors.New("the proxy is overloaded")

// intake makes new connections wait, as in a listen backlog, at a rate that keeps
// established sessions fast. It serves the waiting sources in turn.
type intake struct {
	mutex          sync.Mutex
	processorCount int
	// allowance bounds admittedCount in the current interval.
	allowance, admittedCount int
	// baseLatency is that of the fastest open ever.
	baseLatency              time.Duration
	openCount, slowOpenCount int
	// congestionScore rises with each congested interval, and falls with others.
	congestionScore int
	queues          map[netip.Addr][]intakeWaiter
	turns           []netip.Addr // the keys of queues
	waitingCount    int
}

type intakeWaiter struct {
	ctx      context.Context
	admitted chan struct{}
}

// start limits the rate until ctx ends. Before that call, nothing waits.
func (i *intake) start(ctx context.Context, processorCount int, countConnections func() int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.processorCount, i.queues = max(processorCount, 4), map[netip.Addr][]intakeWaiter{}
	i.allowance, i.baseLatency = initialAllowance*i.processorCount, math.MaxInt64
	go i.controlRate(ctx, countConnections)
}

// observeOpen takes the time to open a cheap decoy. An open does almost no work,
// so this measures the queues of proxy, agent and decoy host.
func (i *intake) observeOpen(latency time.Duration) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.baseLatency = min(i.baseLatency, latency)
	i.openCount++
	if latency > i.baseLatency+congestionDelay {
		i.slowOpenCount++
	}
}

func (i *intake) waitForTurn(ctx context.Context, source netip.Addr) error {
	i.mutex.Lock()
	if i.queues == nil || i.admittedCount < i.allowance {
		i.admittedCount++
		i.mutex.Unlock()
		return nil
	}
	queue := i.queues[source]
	if i.waitingCount >= intakeQueueLimit && len(queue) > 0 || len(i.turns) >= intakeQueueLimit {
		i.mutex.Unlock()
		return errOverloaded
	}
	ctx, cancel := context.WithTimeoutCause(ctx, intakeTimeout, errOverloaded)
	defer cancel()
	waiter := intakeWaiter{ctx: ctx, admitted: make(chan struct{})}
	if len(queue) == 0 {
		i.turns = append(i.turns, source)
	}
	i.queues[source] = append(queue, waiter)
	i.waitingCount++
	i.mutex.Unlock()
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (i *intake) controlRate(ctx context.Context, countConnections func() int) {
	for sleep.For(ctx, intakeInterval) {
		connectionCount := countConnections()
		i.mutex.Lock()
		i.adjustAllowanceLocked(connectionCount)
		i.admittedCount, i.openCount, i.slowOpenCount = 0, 0, 0
		i.admitWaitersLocked()
		i.mutex.Unlock()
	}
}

func (i *intake) adjustAllowanceLocked(connectionCount int) {
	switch {
	case 2*i.slowOpenCount > i.openCount:
		i.congestionScore = min(i.congestionScore+congestionWeight, 2*congestionWeight*sustainedIntervalCount)
		i.allowance = max(i.allowance/2, minAllowance*i.processorCount)
	case i.congestionScore > 0:
		i.congestionScore--
		i.allowance++
	default:
		i.allowance = min(i.allowance+i.allowance/8+1, max(2*i.admittedCount, initialAllowance*i.processorCount))
	}
	if i.congestionScore >= congestionWeight*sustainedIntervalCount && connectionCount >= crowdedCount*i.processorCount {
		i.allowance = 1
	}
}

func (i *intake) admitWaitersLocked() {
	for len(i.turns) > 0 && i.admittedCount < i.allowance {
		source := i.turns[0]
		queue := i.queues[source]
		if queue[0].ctx.Err() == nil {
			close(queue[0].admitted)
			i.admittedCount++
		}
		i.waitingCount--
		i.turns, i.queues[source] = i.turns[1:], queue[1:]
		if len(queue) == 1 {
			delete(i.queues, source)
		} else {
			i.turns = append(i.turns, source)
		}
	}
}
