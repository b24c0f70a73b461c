package checker

import (
	"time"

	"decoysplice/internal/bench/workload"
)

// Impact describes, for one period, the sessions whose own proxy and decoy had no fault.
type Impact struct {
	// AddedDelay covers the ordinary exchanges that overlap the period.
	AddedDelay Quantiles `json:"added_delay"`
	HandoffScore
	// FailedSessionCount counts the sessions that failed in such an exchange.
	FailedSessionCount int `json:"failed_session_count"`

	delays []time.Duration
}

// listImpacts returns the Impact of each fault whose nodes were out of service
// between start and end, or that of the time between faults.
func (c *checker) listImpacts(start, end time.Duration) (impacts []*Impact) {
	for index := range c.report.Faults {
		fault := &c.report.Faults[index]
		if start <= workload.ConvertSeconds(max(fault.EndSeconds, fault.RestartSeconds)) && end >= workload.ConvertSeconds(fault.StartSeconds) {
			impacts = append(impacts, &fault.OtherSessions)
		}
	}
	if impacts == nil && c.report.BetweenFaults != nil {
		return []*Impact{c.report.BetweenFaults}
	}
	return impacts
}

// isBetweenFaults reports whether all nodes were in service at offset.
func (c *checker) isBetweenFaults(offset time.Duration) bool {
	impacts := c.listImpacts(offset, offset)
	return len(impacts) == 0 || impacts[0] == c.report.BetweenFaults
}

// scoreImpacts completes what scoreHandoffs and scoreDelays have collected.
func (c *checker) scoreImpacts() {
	if len(c.report.Faults) == 0 {
		return
	}
	for _, s := range c.listSample() {
		if s.Failure == nil {
			continue
		}
		t := s.getMainTrace()
		startTime := t.OpenTime
		if len(t.Exchanges) > 0 {
			startTime = t.Exchanges[len(t.Exchanges)-1].SendTime
		}
		for _, impact := range c.listImpacts(startTime, t.CloseTime) {
			impact.FailedSessionCount++
		}
	}
	for _, impact := range append(c.listImpacts(0, neverDurable), c.report.BetweenFaults) {
		impact.AddedDelay, impact.delays = summarizeDelays(impact.delays), nil
	}
}
