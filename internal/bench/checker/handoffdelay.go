package checker

import (
	"math"
	"time"
)

// HandoffDelay locates the added delay of all required handoffs that a full machine answered.
type HandoffDelay struct {
	// Stages and Events summarize the fields of each handoff's DelaySplit.
	Stages     map[string]Quantiles `json:"stages"`
	Events     map[string]Quantiles `json:"events"`
	ByProxy    map[string]Quantiles `json:"by_proxy"`
	ByFullHost map[string]Quantiles `json:"by_full_host"`
	ByScript   map[string]Quantiles `json:"by_script"`
}

// handoffDelays collects the samples of a HandoffDelay.
type handoffDelays struct{ stages, events, byProxy, byFullHost, byScript delayGroups }

func newHandoffDelays() handoffDelays {
	return handoffDelays{delayGroups{}, delayGroups{}, delayGroups{}, delayGroups{}, delayGroups{}}
}

func (c *checker) addHandoffDelay(delays handoffDelays, t *trace, delay time.Duration) {
	trigger := t.findTrigger()
	delays.byProxy.addDelay(t.log.proxy, delay)
	delays.byFullHost.addDelay(c.findNode(trigger.owner.Decoy).Machine, delay)
	delays.byScript.addDelay(t.session.Script, delay)
	split := c.splitDelay(t, trigger)
	if split == nil {
		return
	}
	delays.events.addMilliseconds(split.EventsMS)
	delays.stages.addMilliseconds(map[string]float64{
		"to_proxy": split.ToProxyMS, "to_full_machine": split.ToFullMachineMS,
		"excess_service": split.ExcessServiceMS, "to_client": split.ToClientMS,
	})
}

func (g delayGroups) addMilliseconds(values map[string]float64) {
	for name, milliseconds := range values {
		g.addDelay(name, time.Duration(math.Round(milliseconds*float64(time.Millisecond))))
	}
}

func (d handoffDelays) summarize() HandoffDelay {
	return HandoffDelay{
		Stages: d.stages.computeQuantiles(), Events: d.events.computeQuantiles(),
		ByProxy: d.byProxy.computeQuantiles(), ByFullHost: d.byFullHost.computeQuantiles(), ByScript: d.byScript.computeQuantiles(),
	}
}
