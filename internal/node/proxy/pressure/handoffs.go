package pressure

import "sync/atomic"

const (
	// handoffDecay is the weight that handoffs keep after each interval, for a memory of 5 s.
	handoffDecay = 0.98
	// lateHandoffLimit is the excess of late handoffs that counts as a shortage. Twice that is
	// the most that is kept, so that the report ends within 4 s of the shortage.
	lateHandoffLimit = 6
)

// handoffGauge detects a shortage of full machines by its outcome, whichever of their resources is exhausted.
// It limits no admission, since cheap decoys serve most sessions alone.
type handoffGauge struct {
	// intervalExcess counts the late handoffs of the current interval less the others.
	intervalExcess atomic.Int64
	// excess is owned by the caller of finishInterval.
	excess      float64
	hasShortage atomic.Bool
}

func (g *handoffGauge) finishInterval() {
	g.excess = min(max(handoffDecay*g.excess+float64(g.intervalExcess.Swap(0)), -lateHandoffLimit), 2*lateHandoffLimit)
	g.hasShortage.Store(g.excess > lateHandoffLimit)
}

// ObserveHandoff takes the first outcome of an escalation. It isLate if it found no slot or passed its hold timeout.
func (c *Controller) ObserveHandoff(isLate bool) {
	if isLate {
		c.handoffs.intervalExcess.Add(1)
	} else {
		c.handoffs.intervalExcess.Add(-1)
	}
}

// LacksFullMachines reports whether most of the recent handoffs were late.
func (c *Controller) LacksFullMachines() bool { return c.handoffs.hasShortage.Load() }
