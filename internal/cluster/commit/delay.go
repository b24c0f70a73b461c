package commit

import "time"

// A standby is released for silence, not for delay. On a busy machine even a running standby is silent
// for a while, so both timeouts grow with the channel's typical delay. A pause does not raise that.
const (
	// lateShareDecay averages over 10 s.
	lateShareDecay = 1 - float64(TickInterval)/float64(10*time.Second)
	// tolerableLateShare is the lateShare at which a standby gets a quarter of the sessions of a prompt one.
	tolerableLateShare = 0.02
	// The timeouts grow by allowanceFactor times the typical delay, and at most by maxAllowance.
	allowanceFactor, maxAllowance = 8, 2 * time.Second
	// Each sample moves the typical delay by these fractions of their difference.
	riseDivisor, fallDivisor = 4, 16
)

type delayEstimate struct {
	// lateShare is the recent share of ticks at which a batch had waited for over a whole tick.
	lateShare float64
	// typicalDelay is a moving average of what acknowledgements take beyond a tick.
	typicalDelay time.Duration
	// ackTime is that of the latest acknowledgement of a new batch.
	ackTime time.Duration
	// The next sample is taken no earlier than sampleTime, and from a batch after sampledBatch.
	sampleTime   time.Duration
	sampledBatch uint64
}

// getLag returns the age of the oldest batch that is not acknowledged.
func (c *Channel) getLag() time.Duration {
	if len(c.batches) == 0 {
		return 0
	}
	return c.sender.now - c.batches[0].startTime
}

// getSilence returns for how long a batch has waited without any being acknowledged.
func (c *Channel) getSilence() time.Duration { return min(c.getLag(), c.sender.now-c.ackTime) }

func (c *Channel) getAllowance() time.Duration {
	return min(allowanceFactor*c.typicalDelay, maxAllowance).Truncate(TickInterval)
}

func (c *Channel) getReleaseTimeout() time.Duration {
	return c.sender.timeouts.Release + c.getAllowance()
}

// observeAck precedes the removal of the batches up to batch. All that were sent during one pause give one bounded sample.
func (c *Channel) observeAck(batch uint64) {
	now := c.sender.now
	c.ackTime = now
	if batch <= c.sampledBatch {
		return
	}
	startTime := c.batches[max(c.sampledBatch, c.ackedBatch)-c.ackedBatch].startTime
	sample := min(max(now-startTime-TickInterval, 0), 2*(c.typicalDelay+TickInterval))
	switch {
	case sample > c.typicalDelay:
		c.typicalDelay += (sample - c.typicalDelay) / riseDivisor
	case now >= c.sampleTime:
		c.typicalDelay -= (c.typicalDelay - sample) / fallDivisor
	default:
		return
	}
	c.sampleTime, c.sampledBatch = now+heartbeatInterval, c.ackedBatch+uint64(len(c.batches))
}

func (c *Channel) updateLateShare() {
	if c.lateShare *= lateShareDecay; c.getLag() > TickInterval {
		c.lateShare += 1 - lateShareDecay
	}
}

// getCost orders the standbys of one rank for a new session. Each of its replies will wait for that one alone.
func (c *Channel) getCost() float64 {
	slowness := c.lateShare + tolerableLateShare
	return float64(len(c.sessions)+c.incomingCount+1) * slowness * slowness
}
