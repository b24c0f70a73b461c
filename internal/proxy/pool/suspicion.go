package pool

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// probeDelay is the minimum time for which a host may send nothing after a
	// request before it is probed, and the minimum time between two probes.
	probeDelay = 15 * time.Millisecond
	// A probe times out after twice the peak latency of earlier probes, within
	// these bounds, so that a host that is merely slow is rarely suspect.
	minimumProbeTimeout, maximumProbeTimeout = 10 * time.Millisecond, time.Second
	peakHalfLife                             = 5 * time.Second
	// notificationInterval spaces the notifications of a suspect host's leases,
	// so that their sessions do not all start a replay at once.
	notificationInterval = 4 * time.Millisecond
)

// silenceDetector decides whether one decoy host is suspect: it has sent nothing
// since a request, and a probe through its agent has timed out. Suspicion is a
// hint. Only the expiry of a link ends leases.
type silenceDetector struct {
	// probeHost blocks until the host answers or a link to it expires.
	probeHost func()

	// isAwaited is set by a request and cleared by any response.
	isAwaited atomic.Bool
	// responseCount counts the messages and open results of all leases.
	responseCount atomic.Uint64
	// isChecking is set while checkSilence is scheduled or running.
	isChecking, isSuspect atomic.Bool
	// latency is used only while isChecking is set.
	latency latencyPeak

	mutex    sync.Mutex
	watchers map[*Lease]func()
}

// latencyPeak is a maximum that decays with peakHalfLife.
type latencyPeak struct {
	value      time.Duration
	sampleTime time.Time
}

func (p *latencyPeak) getValue(now time.Time) time.Duration {
	return time.Duration(float64(p.value) * math.Exp2(-now.Sub(p.sampleTime).Seconds()/peakHalfLife.Seconds()))
}

// addSample ignores a latency above maximumProbeTimeout, which is an outage.
func (p *latencyPeak) addSample(now time.Time, latency time.Duration) {
	if latency <= maximumProbeTimeout {
		p.value, p.sampleTime = max(p.getValue(now), latency), now
	}
}

// computeProbeDelay spares a distant host a probe for each ordinary request.
func (p *latencyPeak) computeProbeDelay(now time.Time) time.Duration {
	return min(max(3*p.getValue(now)/2, probeDelay), 4*probeDelay)
}

func (p *latencyPeak) computeTimeout(now time.Time) time.Duration {
	return min(max(2*p.getValue(now), minimumProbeTimeout), maximumProbeTimeout)
}

func (l *Lease) observeRequest() {
	l.requestIndex.Store(l.detector.responseCount.Load() + 1)
	l.detector.observeRequest()
}

func (d *silenceDetector) observeRequest() {
	d.isAwaited.Store(true)
	d.scheduleCheck()
}

func (d *silenceDetector) observeResponse() {
	d.isAwaited.Store(false)
	d.responseCount.Add(1)
}

func (d *silenceDetector) scheduleCheck() {
	if !d.isAwaited.Load() || !d.isChecking.CompareAndSwap(false, true) {
		return
	}
	responseCount := d.responseCount.Load()
	time.AfterFunc(d.latency.computeProbeDelay(time.Now()), func() {
		d.checkSilence(responseCount)
		d.isChecking.Store(false)
		d.scheduleCheck()
	})
}

// checkSilence probes the host if d.responseCount still equals responseCount.
func (d *silenceDetector) checkSilence(responseCount uint64) {
	if d.responseCount.Load() != responseCount {
		return
	}
	d.isAwaited.Store(false) // the probe covers all earlier requests
	startTime, answered := time.Now(), make(chan struct{})
	timeout := d.latency.computeTimeout(startTime)
	go func() {
		defer close(answered)
		d.probeHost()
		d.latency.addSample(time.Now(), time.Since(startTime))
	}()
	// A host that sends other responses is alive, however late the probe is.
	for !waitForClose(answered, timeout) {
		latestCount := d.responseCount.Load()
		if latestCount == responseCount {
			d.suspectUntil(answered)
		}
		responseCount = latestCount
	}
}

func (d *silenceDetector) suspectUntil(answered <-chan struct{}) {
	d.isSuspect.Store(true)
	for _, notify := range d.listWatchers() {
		go notify()
		if waitForClose(answered, notificationInterval) {
			break
		}
	}
	<-answered
	d.isSuspect.Store(false)
	for _, notify := range d.listWatchers() {
		go notify()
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

func (d *silenceDetector) addWatcher(lease *Lease, notify func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.watchers == nil {
		d.watchers = map[*Lease]func(){}
	}
	d.watchers[lease] = notify
}

func (d *silenceDetector) removeWatcher(lease *Lease) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.watchers, lease)
}

// listWatchers starts with the most recently active leases, whose sessions are
// the most likely to escalate next.
func (d *silenceDetector) listWatchers() []func() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var callbacks []func()
	for _, lease := range slices.SortedFunc(maps.Keys(d.watchers), func(a, b *Lease) int {
		return cmp.Compare(b.requestIndex.Load(), a.requestIndex.Load())
	}) {
		callbacks = append(callbacks, d.watchers[lease])
	}
	return callbacks
}
