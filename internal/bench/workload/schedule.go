package workload

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Shard is one of Count disjoint parts of a workload's sessions.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// AllSessions is the shard that holds every session.
var AllSessions = Shard{Count: 1}

// pollInterval bounds how late a schedule follows a rising curve.
const pollInterval = 10 * time.Millisecond

// Schedule decides when the sessions of a shard start. It has no clock: the
// generator drives it in real time and the load model in virtual time.
type Schedule struct {
	planner *Planner
	shard   Shard
	// arrivals holds the escalating and bulk sessions that have not started.
	arrivals        []*Plan
	backgroundCount int
}

// NewSchedule returns the schedule of shard at the start of the run.
func (p *Planner) NewSchedule(shard Shard) *Schedule {
	arrivals := slices.Concat(p.ListEscalating(shard), p.listBulk(shard))
	slices.SortStableFunc(arrivals, func(a, b *Plan) int { return cmp.Compare(a.StartTime, b.StartTime) })
	return &Schedule{planner: p, shard: shard, arrivals: arrivals}
}

// TakeDue returns the sessions to start at now, when liveCount sessions of the
// shard are live. The caller calls it again at wakeTime or when a session ends.
func (s *Schedule) TakeDue(now time.Duration, liveCount int) (plans []*Plan, wakeTime time.Duration) {
	for len(s.arrivals) > 0 && s.arrivals[0].StartTime <= now {
		plans = append(plans, s.arrivals[0])
		s.arrivals[0], s.arrivals = nil, s.arrivals[1:]
	}
	if s.planner.hasScripts(Background) {
		total := int(math.Ceil(s.planner.workload.Sessions.GetValue(now)))
		quota := (total + s.shard.Count - 1 - s.shard.Index) / s.shard.Count
		for ; liveCount+len(plans) < quota; s.backgroundCount++ {
			plans = append(plans, s.planner.drawPlan(Background, s.backgroundCount*s.shard.Count+s.shard.Index, now))
		}
	}
	wakeTime = now + pollInterval
	if len(s.arrivals) > 0 {
		wakeTime = min(wakeTime, s.arrivals[0].StartTime)
	}
	return plans, wakeTime
}

// ListEscalating returns the escalating sessions of shard: first those of the
// bursts, then those of the Poisson stream.
func (p *Planner) ListEscalating(shard Shard) []*Plan {
	if !p.hasScripts(Escalating) {
		return nil
	}
	w := p.workload
	endTime := w.GetWindow().End
	var plans []*Plan
	number := 0
	addSession := func(startTime, holdTime time.Duration) {
		if number%shard.Count == shard.Index && startTime < endTime {
			plan := p.drawPlan(Escalating, number, max(startTime, 0))
			plan.HoldTime = holdTime
			plans = append(plans, plan)
		}
		number++
	}
	for _, burst := range w.Escalations.Bursts {
		count := math.Round(w.Sessions.GetValue(ConvertSeconds(burst.AtSeconds)) * burst.Percent / 100)
		for index := range int(count) {
			startSeconds := burst.AtSeconds - burst.LeadSeconds + burst.LeadSeconds/2*float64(index)/count
			holdSeconds := burst.AtSeconds + burst.SpreadSeconds*p.newRandom(Escalating, number, sequenceArrival).Float64()
			addSession(ConvertSeconds(startSeconds), ConvertSeconds(holdSeconds))
		}
	}
	getRate := func(now time.Duration) float64 {
		return w.Sessions.GetValue(now) * w.Escalations.PercentPerMinute.GetValue(now) / 100 / time.Minute.Seconds()
	}
	for now := time.Duration(0); now < endTime; {
		now = integrateUntil(getRate, now, endTime, p.newRandom(Escalating, number, sequenceArrival).ExpFloat64())
		addSession(now, 0)
	}
	return plans
}

// listBulk returns the bulk sessions of shard. The gap after a session is the
// time in which the bulk.mbps curve carries its payload. That is B / mbps on a
// constant curve, and stays finite on a ramp that starts at 0.
func (p *Planner) listBulk(shard Shard) []*Plan {
	if !p.hasScripts(Bulk) {
		return nil
	}
	const bytesPerMegabit = 1e6 / 8
	endTime := p.workload.GetWindow().End
	var plans []*Plan
	var now time.Duration
	var previousSize int64
	for number := 0; ; number++ {
		megabits := float64(max(previousSize, 1)) / bytesPerMegabit
		if now = integrateUntil(p.workload.Bulk.Mbps.GetValue, now, endTime, megabits); now >= endTime {
			return plans
		}
		plan := p.drawPlan(Bulk, number, now)
		if number%shard.Count == shard.Index {
			plans = append(plans, plan)
		}
		previousSize = 0
		for _, action := range plan.Actions {
			previousSize += action.PayloadSize
		}
	}
}

// integrateUntil returns the time at which the integral of getRate (per second)
// from start reaches amount, or at least limit if it does not by then.
func integrateUntil(getRate func(time.Duration) float64, start, limit time.Duration, amount float64) time.Duration {
	const step = 10 * time.Millisecond
	for now := start; now < limit; now += step {
		rate := getRate(now + step/2)
		if rate*step.Seconds() >= amount {
			return now + ConvertSeconds(amount/rate)
		}
		amount -= rate * step.Seconds()
	}
	return limit
}
