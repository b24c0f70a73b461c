package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// handoffDelayLimits holds the limits on the added delay of an unnoticed handoff.
// The first one defines the main rate.
var handoffDelayLimits = [...]time.Duration{20 * time.Millisecond, 150 * time.Millisecond, time.Second}

// findTrigger returns the escalate step of t, or nil if it was not sent.
func (t *trace) findTrigger() *command {
	if index := slices.IndexFunc(t.commands, func(sent *command) bool { return sent.step.Escalate }); index >= 0 {
		return t.commands[index]
	}
	return nil
}

// listSample returns the uniform sample of the sessions that were live in the
// measured window and had no fault of their own.
func (c *checker) listSample() []*session {
	window := c.workload.GetWindow()
	return slices.DeleteFunc(slices.Clone(c.sessions), func(s *session) bool {
		t := s.getMainTrace()
		return s.isFaulted || t.CloseTime < window.Start || !c.manifest.IsSampled(t.Flow)
	})
}

func (c *checker) scoreHandoffs() {
	report, window := c.report, c.workload.GetWindow()
	var delays []time.Duration
	handoffs := newHandoffDelays()
	commandCount := 0
	for _, s := range c.sessions {
		if s.Stream == workload.Escalating {
			commandCount += int(s.Volume.CommandCount)
		}
		if !s.Escalates || !window.Contains(s.EscalateTime) {
			continue
		}
		if report.Scripts[s.Script] == nil {
			report.Scripts[s.Script] = &ScriptScore{Handoff: s.script.Handoff}
		}
		scores := []*HandoffScore{&report.Scripts[s.Script].HandoffScore}
		isRequired := s.script.Handoff == workload.HandoffRequired
		if isRequired {
			scores = append(scores, &report.HandoffScore)
			for _, impact := range c.listImpacts(s.EscalateTime, s.EscalateTime) {
				scores = append(scores, &impact.HandoffScore)
			}
		}
		delay, miss := c.judgeHandoff(s)
		for _, score := range scores {
			score.addEscalation(s.isFaulted, miss == nil, delay)
		}
		if s.isFaulted || !isRequired {
			continue
		}
		if miss == nil {
			delays = append(delays, delay)
			c.addHandoffDelay(handoffs, s.getMainTrace(), delay)
			miss = describeSlowHandoff(s.getMainTrace(), delay)
		}
		if miss != nil {
			c.addMissedHandoff(s, miss)
		}
	}
	slices.SortStableFunc(report.MissedHandoffs, func(a, b MissedHandoff) int { return cmp.Compare(a.TimeSeconds, b.TimeSeconds) })
	report.AddedDelay[groupEscalate] = summarizeDelays(delays)
	report.HandoffDelay = handoffs.summarize()
	report.FullMachineCost = divideCounts(report.Load.DecoyCommandCounts[workload.RoleFull], commandCount)
}

// judgeHandoff returns the added delay of the session's escalate step, or why
// the handoff is a miss at any delay.
func (c *checker) judgeHandoff(s *session) (time.Duration, *history.Failure) {
	t := s.getMainTrace()
	switch trigger := t.findTrigger(); {
	case trigger != nil && trigger.owner != nil && trigger.owner.Tier == workload.RoleCheap:
		return 0, t.explainCheapReply(trigger)
	case s.flag != nil:
		return 0, &history.Failure{Cause: "flagged: " + s.flag.Cause, Detail: s.flag.Detail}
	case trigger == nil || trigger.owner == nil:
		return 0, &history.Failure{Cause: "the journals do not confirm a verified handoff"}
	default:
		return c.getAddedDelay(t, trigger.Exchange, t.getCommandService(trigger)), nil
	}
}

// explainCheapReply says what the last full machine did while a cheap decoy
// answered trigger.
func (t *trace) explainCheapReply(trigger *command) *history.Failure {
	for _, l := range slices.Backward(t.legs) {
		if l.Tier != workload.RoleFull {
			continue
		}
		difference := t.findDivergence(l, trigger.index)
		if difference != "" && l.hasAnswered(l.comparison.matchedCount) {
			return &history.Failure{Cause: "a cheap decoy answered: the replay diverged", Detail: difference}
		}
		detail := fmt.Sprintf("answered after %s; %s ran %d of %d commands", trigger.Latency, l.Decoy, min(len(l.Commands), trigger.index+1), trigger.index+1)
		if count := len(l.Commands); count > 0 && count <= trigger.index && l.hasAnswered(count-1) && l.Commands[count-1].Output != t.commands[count-1].Output {
			detail += "; " + describeDifference(t.commands[count-1], l.Commands[count-1].Output)
		}
		return &history.Failure{Cause: "a cheap decoy answered: the replay was slow or abandoned", Detail: detail}
	}
	return &history.Failure{Cause: "a cheap decoy answered: no full machine was opened"}
}

func describeSlowHandoff(t *trace, delay time.Duration) *history.Failure {
	for _, limit := range slices.Backward(handoffDelayLimits[:]) {
		if delay > limit {
			trigger := t.findTrigger()
			return &history.Failure{
				Cause: fmt.Sprintf("added delay above %s", limit),
				Detail: fmt.Sprintf("%.1f ms added after %d commands; %s opened at %+.1f ms from the trigger",
					convertToMilliseconds(delay), trigger.index, trigger.owner.Decoy, convertToMilliseconds(trigger.owner.OpenTime-trigger.SendTime)),
			}
		}
	}
	return nil
}

func (s *HandoffScore) addEscalation(isFaulted, isHandedOff bool, delay time.Duration) {
	if isFaulted {
		s.FaultedCount++
		return
	}
	s.EscalationCount++
	for index, rate := range []*float64{&s.UnnoticedRate, &s.UnnoticedRate150ms, &s.UnnoticedRate1s} {
		if isHandedOff && delay <= handoffDelayLimits[index] {
			s.unnoticedCounts[index]++
		}
		*rate = divideCounts(s.unnoticedCounts[index], s.EscalationCount)
	}
}

func (c *checker) scoreFlags() {
	sample := c.listSample()
	flaggedCount := 0
	for _, s := range sample {
		if s.flag != nil {
			flaggedCount++
			c.report.Flags.addFinding(s.getMainTrace(), s.Script+": "+s.flag.Cause, s.flag.Detail)
		}
	}
	c.report.SessionCount = len(sample)
	c.report.FlaggedSessionRate = divideCounts(flaggedCount, len(sample))
}

func (c *checker) scoreVotes() {
	var latencies, slowestReplies []time.Duration
	beforeReplyCount := 0
	for _, s := range c.listSample() {
		t := s.getMainTrace()
		for _, command := range t.commands {
			if !command.step.Risky || !command.IsAnswered() || !c.workload.GetWindow().Contains(command.SendTime) {
				continue
			}
			if c.workload.HasVisits() && command.isAnsweredByFull() {
				continue
			}
			latency := t.getEndTime(command.Exchange) - c.findVoteStart(t, command)
			latencies = append(latencies, latency)
			voters := selectVoters(c.listBallots(t, command))
			if len(voters) < voterCount {
				continue
			}
			slowest := slices.MaxFunc(voters, func(a, b ballot) int { return cmp.Compare(a.replyDelay, b.replyDelay) })
			slowestReplies = append(slowestReplies, slowest.replyDelay)
			if voters[voterCount-1].inputDelay <= latency {
				beforeReplyCount++
			}
		}
	}
	votes, load := &c.report.Votes, c.report.Load
	votes.Latency, votes.WaitForAllLatency = summarizeDelays(latencies), summarizeDelays(slowestReplies)
	votes.ThreeDecoyShare = divideCounts(len(slowestReplies), len(latencies))
	votes.ThreeDecoyShareBeforeReply = divideCounts(beforeReplyCount, len(latencies))
	votes.CheapDecoyLoad = divideCounts(load.DecoyCommandCounts[workload.RoleCheap], int(load.Measured.CommandCount)-c.countFullReplies())
	c.report.VoteP95MS = votes.Latency.P95MS
}

// countFullReplies returns the number of measured commands that a full machine answered.
func (c *checker) countFullReplies() (count int) {
	for _, s := range c.sessions {
		for _, command := range s.getMainTrace().commands {
			if command.Kind == history.KindCommand && command.isAnsweredByFull() && c.workload.GetWindow().Contains(command.SendTime) {
				count++
			}
		}
	}
	return count
}

func (c *command) isAnsweredByFull() bool { return c.owner != nil && c.owner.Tier == workload.RoleFull }

// divideCounts returns 0 if denominator is not positive.
func divideCounts(numerator, denominator int) float64 {
	if denominator <= 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}
