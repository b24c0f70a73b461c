// Package pressure measures the queues that a proxy's sessions wait in, and admits work by them. As they
// grow, the proxy sheds optional replays. Once one no longer empties, it delays new connections, as a listen backlog does.
// On a machine without idle time it delays connections first, so that the admitted ones keep their replays.
// Established sessions and their handoffs are never shed.
package pressure

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/sleep"
)

const (
	// interval is the period to which an allowance applies.
	interval = 100 * time.Millisecond
	// waitTimeout is the wait for a rising allowance after which a connection is refused. Many clients leave after 10 s, and a greeting must precede that.
	waitTimeout = 8 * time.Second
	// The queueing delays that count as Congested. The log's includes a sync, which some disks take long for.
	openDelayLimit, logDelayLimit = 20 * time.Millisecond, 80 * time.Millisecond
	// burstIntervalCount exceeds the congestion that a burst of triggers or a failover causes for a second.
	burstIntervalCount = 16
	// Of those, rampIntervalCount may have half of stallDelayLimit. A stall that has built up so is no burst.
	rampIntervalCount = 12
	// A quiet proxy admits initialAllowance connections for each processor in an interval, and follows a flood by rampFactor.
	initialAllowance, rampFactor = 8, 1.125
	// The gain changes by these factors in each interval. From maximumGain on, the overload is over.
	gainDecrease, gainIncrease = 0.9, 1.04
	minimumGain, maximumGain   = 0.25, 4
	// While commits wait for stallDelayLimit, the gain halves until it is stalledGain, since minimumGain can still admit more than a small
	// machine carries. It returns to minimumGain by gainRecovery, so that a few fast samples do not undo that.
	stalledGain, gainRecovery = 0.01, 1.25
	// minimumDepartureRate lets connections in, and so samples, while none ends.
	minimumDepartureRate = 2
	// guaranteedCount is the number of connections that a proxy serves at any delay, whose cause is then elsewhere.
	guaranteedCount = 32
	// guaranteedCores is the CPU use up to which the proxy is not the cause of a congestion.
	guaranteedCores = 0.25
	// stallDelayLimit is the median delay that counts as Congested at any CPU use. A starved proxy, or one that waits
	// for saturated nodes, uses little, and the sessions that it admitted would time out.
	stallDelayLimit = 250 * time.Millisecond
	// rateDecay is the weight that a measured rate keeps after each interval.
	rateDecay = 0.9
)

// ErrOverloaded is the cause of a refusal.
var ErrOverloaded = errors.New("the proxy is overloaded")

// Controller is safe for concurrent use. Its zero value admits everything until Start.
type Controller struct {
	opens, logWaits gauge
	// Each kind has its own median, or the many samples of the log would hide saturated cheap hosts.
	openStalls, logStalls gauge
	// commitStalls omits handshakes, which wait for no standby and no visit.
	commitStalls   sourceGauge
	saturation     saturationGauge
	handoffs       handoffGauge
	level          atomic.Int32
	isOverloaded   atomic.Bool
	departureCount atomic.Int64
	liveCount      atomic.Int64

	mutex sync.Mutex
	// allowance is added to credit in each interval. It is 0 before Start.
	allowance, credit, quietAllowance float64
	admittedCount                     int
	// departureRate is the recent mean of departureCount, and usedCores that of the process's CPU use.
	departureRate, usedCores float64
	// congestedCount counts congested intervals less the others.
	congestedCount int
	// gain is the number of connections that are admitted for each that ends, or 0 without an overload. A connection
	// brings load for many seconds, so a controlled rate would oscillate, and a controlled number does not.
	gain    float64
	backlog backlog
}

// Start limits the rate of connections until ctx ends. readCPUTime returns that of the process.
func (c *Controller) Start(ctx context.Context, processorCount int, readCPUTime func() time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.quietAllowance = float64(initialAllowance * max(processorCount, 4))
	c.allowance, c.credit = c.quietAllowance, c.quietAllowance
	go func() {
		for startTime, startCPUTime := time.Now(), readCPUTime(); sleep.For(ctx, interval); {
			endTime, endCPUTime := time.Now(), readCPUTime()
			c.finishInterval(float64(endCPUTime-startCPUTime) / float64(endTime.Sub(startTime)))
			startTime, startCPUTime = endTime, endCPUTime
		}
	}()
}

// ObserveOpen takes the time to open a cheap decoy. An open does almost no work,
// so this measures the queues of proxy, agent and decoy host.
func (c *Controller) ObserveOpen(decoyName string, latency time.Duration) {
	c.opens.addSample(latency, openDelayLimit)
	c.openStalls.addSample(latency, stallDelayLimit)
	c.saturation.addOpen(decoyName, latency)
}

// ObserveCPULoad takes a result of cpuload.WatchUsage.
func (c *Controller) ObserveCPULoad(percent int) { c.saturation.cpuPercent.Store(int32(percent)) }

// ObserveLogWait takes the time for which a reply has waited for the capture log.
func (c *Controller) ObserveLogWait(latency time.Duration) {
	c.logWaits.addSample(latency, logDelayLimit)
	c.logStalls.addSample(latency, stallDelayLimit)
}

// ObserveCommitWait also takes such a time if the session has finished its handshake.
func (c *Controller) ObserveCommitWait(source netip.Addr, latency time.Duration) {
	c.commitStalls.addSourceSample(source, latency, stallDelayLimit)
}

// GetLevel takes no lock.
func (c *Controller) GetLevel() Level { return Level(c.level.Load()) }

// IsOverloaded reports whether connections wait because of a lasting congestion.
func (c *Controller) IsOverloaded() bool { return c.isOverloaded.Load() }

// WaitForTurn returns nil once a new connection from source may be served. In an overload, it
// refuses the connection after overloadTimeout, which must be shorter than the timeouts of its protocol's clients.
func (c *Controller) WaitForTurn(ctx context.Context, source netip.Addr, overloadTimeout time.Duration) error {
	c.mutex.Lock()
	if c.allowance == 0 || c.canAdmitLocked() {
		c.spendCreditLocked()
		c.mutex.Unlock()
		return nil
	}
	timeout := waitTimeout
	if c.gain > 0 {
		timeout = overloadTimeout
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, ErrOverloaded)
	defer cancel()
	added := waiter{ctx: ctx, admitted: make(chan struct{})}
	isAdded := c.backlog.addWaiter(source, added)
	if c.mutex.Unlock(); !isAdded {
		return ErrOverloaded
	}
	select {
	case <-added.admitted:
		return nil
	case <-ctx.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case <-added.admitted: // liveCount includes it.
		return nil
	default:
		return context.Cause(ctx)
	}
}

// ObserveDeparture reports the end of a connection for which WaitForTurn has returned nil.
func (c *Controller) ObserveDeparture() {
	c.departureCount.Add(1)
	c.liveCount.Add(-1)
}

func (c *Controller) canAdmitLocked() bool {
	return c.credit >= 1 || c.liveCount.Load() < guaranteedCount
}

func (c *Controller) spendCreditLocked() {
	c.credit = max(c.credit-1, 0)
	c.liveCount.Add(1)
	c.admittedCount++
}

func (c *Controller) finishInterval(usedCores float64) {
	c.handoffs.finishInterval()
	level := max(c.opens.computeLevel(), c.logWaits.computeLevel())
	commitLevel := c.commitStalls.finishInterval()
	stallLevel := max(c.openStalls.computeLevel(), c.logStalls.computeLevel(), commitLevel)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.usedCores = rateDecay*c.usedCores + (1-rateDecay)*usedCores
	c.departureRate = rateDecay*c.departureRate + (1-rateDecay)*float64(c.departureCount.Swap(0))
	if c.usedCores < guaranteedCores && stallLevel < Congested {
		level = Normal
	}
	c.level.Store(int32(level))
	standingLevel := min(level, max(c.opens.findLevel(standingShare), c.logWaits.findLevel(standingShare)))
	if c.saturation.cpuPercent.Load() >= saturatedPercent { // No queue empties on a machine without idle time.
		standingLevel = level
	}
	c.adjustGainLocked(max(standingLevel, stallLevel, c.saturation.finishInterval(c.usedCores)), commitLevel == Congested)
	if c.gain == 0 && commitLevel == Elevated && c.congestedCount < rampIntervalCount {
		c.congestedCount += 2 // One of them undoes the decrement of adjustGainLocked.
	}
	c.allowance = min(rampFactor*c.allowance, max(2*float64(c.admittedCount), c.quietAllowance))
	if c.gain > 0 {
		c.allowance = c.gain * max(c.departureRate, minimumDepartureRate)
	}
	c.credit, c.admittedCount = min(c.credit, 1)+c.allowance, 0
	for c.backlog.removeExpired(); c.backlog.count > 0 && c.canAdmitLocked(); c.spendCreditLocked() {
		c.backlog.admitNext()
	}
	c.isOverloaded.Store(c.gain > 0 && c.backlog.count > 0)
}

func (c *Controller) adjustGainLocked(level Level, isStalled bool) {
	switch {
	case c.gain == 0 && level != Congested:
		c.congestedCount = max(c.congestedCount-1, 0)
	case c.gain == 0:
		if c.congestedCount++; c.congestedCount == burstIntervalCount {
			c.gain, c.congestedCount = 1, 0
		}
	case isStalled:
		c.gain = max(min(c.gain, 1)/2, stalledGain)
	case c.gain < minimumGain:
		c.gain *= gainRecovery
	case level == Congested:
		c.gain = max(min(c.gain, 1)*gainDecrease, minimumGain)
	case level == Elevated:
		c.gain = 1
	case c.gain < maximumGain:
		c.gain = max(c.gain, 1) * gainIncrease
	default:
		c.gain = 0
	}
}
