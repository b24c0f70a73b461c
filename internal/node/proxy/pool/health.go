package pool

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// The estimates of a host's probes, its opens and a pool's opens span about this many samples.
	probeWindowSize, hostWindowSize, poolWindowSize = 4, 8, 32
	// probeDelay is the minimum time for which a host may send nothing after a
	// request before it is probed, and the minimum time between two probes.
	probeDelay = 15 * time.Millisecond
	// A latency above maximumProbeTimeout is an outage, and is no sample.
	minimumProbeTimeout, maximumProbeTimeout = 10 * time.Millisecond, time.Second
	// roundTripInterval spaces the probes of a host that is in use and answers.
	roundTripInterval = 150 * time.Millisecond
	// An unanswered open gets a competitor after a delay within these bounds.
	minimumHedgeDelay, maximumHedgeDelay = 8 * time.Millisecond, 100 * time.Millisecond
	// A host is slow if its opens take slowFactor times as long as is typical, plus
	// slowMargin, which no attacker could notice.
	slowFactor, slowMargin = 1.5, 3 * time.Millisecond
	// notificationInterval spaces the notifications of a silent host's leases,
	// so that their sessions do not all start a replay at once.
	notificationInterval = 4 * time.Millisecond
	// reprobeInterval spaces the probes while a link to a host with leases is down.
	reprobeInterval = 100 * time.Millisecond
	// silenceStepCount divides the failover timeout, so that a pause of the proxy uses up only one step.
	silenceStepCount = 4
)

// healthState ranks hosts, the best first. It is a hint: only the link ends leases.
type healthState int

const (
	hostHealthy healthState = iota
	// hostSlow answers opens later than interchangeable hosts do.
	hostSlow
	// hostOverdue has an open that is past its hedge delay.
	hostOverdue
	// hostSilent has sent nothing since a request, and a probe has timed out.
	hostSilent
)

// hostHealth is all that a proxy measures of one decoy host and the path to it.
// It is safe for concurrent use.
type hostHealth struct {
	// probeHost blocks until the host answers or a link to it ends.
	probeHost func() (isAnswered bool)
	// failoverTimeout is that of Options.
	failoverTimeout time.Duration

	// isAwaited is set by a request and cleared by any response.
	isAwaited atomic.Bool
	// responseCount counts the messages and open results of all leases.
	responseCount atomic.Uint64
	// isChecking is set while checkSilence is scheduled or running.
	isChecking, isSilent, isUnresponsive atomic.Bool
	overdueCount                         atomic.Int64
	// cpuPercent repeats that of the latest link.Load.
	cpuPercent atomic.Int64
	// slowEndTime is nil until an open has been measured.
	slowEndTime atomic.Pointer[time.Time]
	// meanRoundTrip repeats roundTrip.mean.
	meanRoundTrip atomic.Int64
	tail          tailEstimate

	mutex     sync.Mutex
	roundTrip latencyEstimate
	opens     map[class]latencyEstimate
	watchers  map[*Lease]func()
}

func newHostHealth(probeHost func() bool) *hostHealth {
	return &hostHealth{probeHost: probeHost, opens: map[class]latencyEstimate{}, watchers: map[*Lease]func(){}}
}

func (h *hostHealth) getState(now time.Time) healthState {
	switch slowEndTime := h.slowEndTime.Load(); {
	case h.isSilent.Load():
		return hostSilent
	case h.overdueCount.Load() > 0:
		return hostOverdue
	case slowEndTime != nil && now.Before(*slowEndTime):
		return hostSlow
	}
	return hostHealthy
}

func (h *hostHealth) getRoundTrip() time.Duration { return time.Duration(h.meanRoundTrip.Load()) }

// observeOpen records an accepted open, which takes the time typical on other hosts.
func (h *hostHealth) observeOpen(key class, latency, typical time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	estimate := h.opens[key]
	estimate.addSample(time.Now(), latency, hostWindowSize)
	h.opens[key] = estimate
	threshold := time.Duration(slowFactor*float64(typical)) + slowMargin
	h.slowEndTime.Store(new(estimate.computeRecoveryTime(threshold, latencyHalfLife)))
}

func (h *hostHealth) computeHedgeDelay(key class) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	estimate := h.opens[key]
	return estimate.computeTimeout(minimumHedgeDelay, maximumHedgeDelay)
}

func (h *hostHealth) observeRequest() {
	h.isAwaited.Store(true)
	h.scheduleCheck()
}

func (h *hostHealth) observeResponse() {
	h.isAwaited.Store(false)
	h.responseCount.Add(1)
}

func (h *hostHealth) scheduleCheck() {
	if !h.isAwaited.Load() {
		return
	}
	wasChecking := h.isChecking.Swap(true)
	if wasChecking {
		return
	}
	responseCount := h.responseCount.Load()
	// A distant host is spared a probe for each ordinary request.
	time.AfterFunc(min(probeDelay+2*h.getRoundTrip(), 4*probeDelay), func() {
		h.checkSilence(responseCount)
		h.isChecking.Store(false)
		h.scheduleCheck()
	})
}

// checkSilence probes the host if h.responseCount still equals responseCount, or
// if the round trip is due to be measured.
func (h *hostHealth) checkSilence(responseCount uint64) {
	h.mutex.Lock()
	roundTrip := h.roundTrip
	h.mutex.Unlock()
	if h.responseCount.Load() != responseCount && time.Since(roundTrip.sampleTime) < roundTripInterval {
		return
	}
	h.isAwaited.Store(false) // the probe covers all earlier requests
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		h.measureRoundTrip()
	}()
	// A host that sends other responses is alive, however late the probe is.
	for !waitForClose(answered, roundTrip.computeTimeout(minimumProbeTimeout, maximumProbeTimeout)) {
		latestCount := h.responseCount.Load()
		if latestCount == responseCount {
			h.markSilentUntil(answered)
		}
		responseCount = latestCount
	}
}

func (h *hostHealth) measureRoundTrip() {
	startTime := time.Now()
	for !h.probeHost() {
		if !h.hasWatchers() {
			return
		}
		time.Sleep(reprobeInterval)
	}
	latency := time.Since(startTime)
	if latency > maximumProbeTimeout {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.tail.addSample(time.Now(), latency)
	h.roundTrip.addSample(time.Now(), latency, probeWindowSize)
	h.meanRoundTrip.Store(int64(h.roundTrip.mean))
}

func (h *hostHealth) markSilentUntil(answered <-chan struct{}) {
	h.isSilent.Store(true)
	go h.notifyWatchers(answered, protocol.Full)
	tiers := []protocol.Tier{protocol.Full}
	if h.outlastsFailoverTimeout(answered) {
		h.isUnresponsive.Store(true)
		go h.notifyWatchers(answered, protocol.Full)
		go h.notifyWatchers(nil, protocol.Cheap)
		tiers = append(tiers, protocol.Cheap)
	}
	<-answered
	h.isSilent.Store(false)
	h.isUnresponsive.Store(false)
	for _, tier := range tiers {
		h.notifyWatchers(nil, tier)
	}
}

func (h *hostHealth) outlastsFailoverTimeout(answered <-chan struct{}) bool {
	for range silenceStepCount {
		if h.failoverTimeout == 0 || waitForClose(answered, h.failoverTimeout/silenceStepCount) {
			return false
		}
	}
	return true
}

// notifyWatchers spaces its calls until answered is closed, and then omits the rest. With nil, it makes all at once.
func (h *hostHealth) notifyWatchers(answered <-chan struct{}, tier protocol.Tier) {
	for _, notify := range h.listWatchers(tier) {
		go notify()
		if answered != nil && waitForClose(answered, notificationInterval) {
			return
		}
	}
}

// waitForClose reports whether done is closed within timeout.
func waitForClose(done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}

func (h *hostHealth) addWatcher(lease *Lease, notify func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.watchers[lease] = notify
}

func (h *hostHealth) removeWatcher(lease *Lease) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.watchers, lease)
}

func (h *hostHealth) hasWatchers() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.watchers) > 0
}

// listWatchers starts with the most recently active leases, whose sessions are
// the most likely to escalate next.
func (h *hostHealth) listWatchers(tier protocol.Tier) []func() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	leases := slices.DeleteFunc(slices.Collect(maps.Keys(h.watchers)), func(lease *Lease) bool { return lease.tier != tier })
	slices.SortFunc(leases, func(a, b *Lease) int { return cmp.Compare(b.requestIndex.Load(), a.requestIndex.Load()) })
	var callbacks []func()
	for _, lease := range leases {
		callbacks = append(callbacks, h.watchers[lease])
	}
	return callbacks
}
