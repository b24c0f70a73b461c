package pool

import (
	"math"
	"time"
)

const (
	// A host is slow if its opens take slowFactor times as long as is typical.
	slowFactor = 1.5
	// The averages of a host and of a class span about this many opens.
	hostWindowSize, classWindowSize = 8, 64
	// slownessHalfLife lets a slow host, which gets no opens, be tried again.
	slownessHalfLife = 5 * time.Second
	// latencyFloor hides differences that no attacker could notice.
	latencyFloor = 2 * time.Millisecond
)

// slowness compares a host's opens with those of interchangeable decoys. Session
// counts alone overload a host whose CPUs are slower or busier than the others'.
// The averages are of logarithms, so that one outlier has little effect.
type slowness struct {
	logRatio float64
	// endTime is when logRatio will have decayed to slowFactor.
	sampleTime, endTime time.Time
}

func (s *slowness) addSample(now time.Time, logRatio float64) {
	s.logRatio *= math.Exp2(-now.Sub(s.sampleTime).Seconds() / slownessHalfLife.Seconds())
	s.logRatio += (logRatio - s.logRatio) / hostWindowSize
	halfLifeCount := math.Log2(max(s.logRatio/math.Log(slowFactor), 1))
	s.sampleTime, s.endTime = now, now.Add(time.Duration(halfLifeCount*float64(slownessHalfLife)))
}

func (s *slowness) isSlow(now time.Time) bool { return now.Before(s.endTime) }

// observeOpen records that target took latency to accept request.
func (p *Pool) observeOpen(target *member, request Request, latency time.Duration) {
	key, logLatency := request.getClass(), math.Log(float64(max(latency, latencyFloor)))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	typical, isKnown := p.typicalLogLatencies[key]
	if !isKnown {
		typical = logLatency
	}
	target.host.slowness.addSample(time.Now(), logLatency-typical)
	p.typicalLogLatencies[key] = typical + (logLatency-typical)/classWindowSize
}
