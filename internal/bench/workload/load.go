package workload

import (
	"slices"
	"strconv"
	"time"
)

// nominalExchangeTime is the response time that the stated load assumes.
const nominalExchangeTime = 5 * time.Millisecond

// Volume is the amount of traffic in the measured window.
type Volume struct {
	ConnectionCount int64 `json:"connection_count"`
	// ExchangeCount counts connects, logins, commands, keystrokes and transfers.
	ExchangeCount   int64 `json:"exchange_count"`
	CommandCount    int64 `json:"command_count"`
	EscalationCount int64 `json:"escalation_count"`
	TransferCount   int64 `json:"transfer_count"`
	PayloadBytes    int64 `json:"payload_bytes"`
}

// Add adds other to v.
func (v *Volume) Add(other Volume) {
	v.ConnectionCount += other.ConnectionCount
	v.ExchangeCount += other.ExchangeCount
	v.CommandCount += other.CommandCount
	v.EscalationCount += other.EscalationCount
	v.TransferCount += other.TransferCount
	v.PayloadBytes += other.PayloadBytes
}

// ComputeStatedVolume returns the traffic that the workload offers to a server
// that answers every exchange in 5 ms. It runs the generator's own schedule and
// seeds in virtual time, so it shares most of its sampling error with a real run.
func (p *Planner) ComputeStatedVolume() Volume {
	const tick = time.Millisecond
	window := p.workload.GetWindow()
	schedule := p.NewSchedule(AllSessions)
	endCounts := map[time.Duration]int{}
	var volume Volume
	liveCount := 0
	for now := time.Duration(0); now < window.End; now += tick {
		liveCount -= endCounts[now]
		delete(endCounts, now)
		plans, _ := schedule.TakeDue(now, liveCount)
		for _, plan := range plans {
			session := p.workload.newNominalSession(plan, now)
			session.runExchange(Volume{ConnectionCount: 1})
			for _, action := range plan.Actions {
				session.runAction(action)
			}
			volume.Add(session.volume)
			endCounts[session.now.Round(tick)]++
			liveCount++
		}
	}
	return volume
}

// EstimateEscalateTime returns when a session that starts actions, a suffix of
// plan.Actions, at now would send its escalate step, if actions has one.
func (w *Workload) EstimateEscalateTime(plan *Plan, actions []Action, now time.Duration) (dueTime time.Duration, found bool) {
	session := w.newNominalSession(plan, now)
	for _, action := range actions {
		session.runAction(action)
		if action.Step.Escalate {
			return session.now - nominalExchangeTime, true
		}
	}
	return 0, false
}

// GetTransferTime returns how long a paced transfer of size bytes takes.
func (w *Workload) GetTransferTime(size int64) time.Duration {
	if w.Bulk.TransferMbps <= 0 {
		return 0
	}
	return ConvertSeconds(float64(size) * 8 / (w.Bulk.TransferMbps * 1e6))
}

// nominalSession runs a plan in virtual time.
type nominalSession struct {
	workload *Workload
	plan     *Plan
	now      time.Duration
	volume   Volume
	// openConnections holds the names of the open connections.
	openConnections []string
}

func (w *Workload) newNominalSession(plan *Plan, now time.Duration) nominalSession {
	return nominalSession{workload: w, plan: plan, now: now, openConnections: []string{FirstConnection}}
}

func (s *nominalSession) runExchange(volume Volume) {
	if s.workload.GetWindow().Contains(s.now) {
		volume.ExchangeCount = 1
		s.volume.Add(volume)
	}
	s.now += nominalExchangeTime
}

func (s *nominalSession) runAction(action Action) {
	step := action.Step
	s.now += action.Delay
	if step.WaitMS == nil && !slices.Contains(s.openConnections, step.Connection) {
		s.openConnections = append(s.openConnections, step.Connection)
		s.runExchange(Volume{ConnectionCount: 1})
	}
	if step.KeyMS != nil {
		// A captured variable has an unknown length and counts as empty.
		known := map[string]string{VariableSessionID: s.plan.ID, VariableIndex: strconv.Itoa(action.LoopIndex)}
		for range ExpandVariables(step.Shell, func(name string) string { return known[name] }) {
			s.runExchange(Volume{})
			s.now += s.plan.DrawKeyDelay(step)
		}
	}
	switch {
	case step.WaitMS != nil:
	case step.Close:
		s.openConnections = slices.DeleteFunc(s.openConnections, func(name string) bool { return name == step.Connection })
	case step.Escalate:
		s.now = max(s.now, s.plan.HoldTime)
		s.runExchange(Volume{CommandCount: 1, EscalationCount: 1})
	case step.GetCommand() != "":
		s.runExchange(Volume{CommandCount: 1})
	case step.Forward != nil:
		s.now += nominalExchangeTime
	case step.Login != "":
		s.runExchange(Volume{})
	default:
		s.sendPayload(action.PayloadSize)
		s.runExchange(Volume{TransferCount: 1})
	}
}

// sendPayload counts the part of a transfer that falls in the measured window.
func (s *nominalSession) sendPayload(size int64) {
	window, transferTime := s.workload.GetWindow(), s.workload.GetTransferTime(size)
	if transferTime > 0 {
		overlap := max(min(s.now+transferTime, window.End)-max(s.now, window.Start), 0)
		s.volume.PayloadBytes += int64(float64(size) * float64(overlap) / float64(transferTime))
	} else if window.Contains(s.now) {
		s.volume.PayloadBytes += size
	}
	s.now += transferTime
}
