package checker

import (
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// MissedHandoff is an escalate step that lowers the unnoticed-handoff rate.
type MissedHandoff struct {
	TimeSeconds float64 `json:"time_s"`
	Script      string  `json:"script"`
	Session     string  `json:"session"`
	CaptureID   string  `json:"capture_id,omitempty"`
	Proxy       string  `json:"proxy,omitempty"`
	// FullMachine answered the step, or else was the last one opened. FullHost is
	// the Node.Machine that runs it.
	FullMachine string `json:"full_machine,omitempty"`
	FullHost    string `json:"full_host,omitempty"`
	// GeneratorIndex identifies the attacker's host.
	GeneratorIndex *int   `json:"generator_index,omitempty"`
	Cause          string `json:"cause"`
	Detail         string `json:"detail,omitempty"`
	// AddedDelayMS is absent if the step had no reply.
	AddedDelayMS float64 `json:"added_delay_ms,omitempty"`
	// Split is nil unless a full machine answered and all clock offsets are known.
	Split *DelaySplit `json:"split,omitempty"`
}

// DelaySplit locates the added delay of a handoff.
type DelaySplit struct {
	// These consecutive stages add up to the added delay plus the idle round trip.
	ToProxyMS       float64 `json:"to_proxy_ms"`
	ToFullMachineMS float64 `json:"to_full_machine_ms"`
	ExcessServiceMS float64 `json:"excess_service_ms"`
	ToClientMS      float64 `json:"to_client_ms"`
	// EventsMS holds the times of concurrent events, counted from the client's send.
	EventsMS map[string]float64 `json:"events_ms"`
}

func (c *checker) addMissedHandoff(s *session, miss *history.Failure) {
	t := s.getMainTrace()
	c.report.Misses.addFinding(t, s.Script+": "+miss.Cause, miss.Detail)
	missed := MissedHandoff{
		TimeSeconds: s.EscalateTime.Seconds(), Script: s.Script, Session: s.ID, CaptureID: t.log.sessionID, Proxy: t.log.proxy,
		Cause: miss.Cause, Detail: miss.Detail,
	}
	for _, l := range t.legs {
		if l.Tier == workload.RoleFull {
			missed.FullMachine = l.Decoy
		}
	}
	if trigger := t.findTrigger(); trigger != nil && trigger.IsAnswered() {
		missed.AddedDelayMS = convertToMilliseconds(c.getAddedDelay(t, trigger.Exchange, t.getCommandService(trigger)))
		if trigger.isAnsweredByFull() {
			missed.FullMachine, missed.Split = trigger.owner.Decoy, c.splitDelay(t, trigger)
		}
	}
	missed.GeneratorIndex = s.host.GeneratorIndex
	missed.FullHost = c.findNode(missed.FullMachine).Machine
	c.report.MissedHandoffs = append(c.report.MissedHandoffs, missed)
}

// findNode returns the first node with name as its own, its machine's or a
// decoy's, or the zero Node.
func (c *checker) findNode(name string) history.Node {
	for _, node := range c.manifest.Nodes {
		if node.Name == name || node.Machine == name || slices.Contains(node.Decoys, name) {
			return node
		}
	}
	return history.Node{}
}

// findClockOffset returns how far the clock of a host was ahead of that of t's
// generator at sendTime. It is an estimate, so no verdict depends on it.
func (c *checker) findClockOffset(t *trace, hostIndex int, sendTime time.Duration) (offset time.Duration, found bool) {
	for _, estimate := range t.session.host.Echoes.ClockOffsets {
		if estimate.HostIndex == hostIndex && estimate.PeriodStart == sendTime.Truncate(history.ClockOffsetPeriod) {
			return estimate.Offset, true
		}
	}
	return 0, len(c.evidence.Hosts) == 1
}

func (c *checker) splitDelay(t *trace, trigger *command) *DelaySplit {
	// findOrigin returns the send time by the clock of the node that findNode(name) returns.
	findOrigin := func(name string) (time.Duration, bool) {
		offset, found := c.findClockOffset(t, c.findNode(name).HostIndex, trigger.SendTime)
		return trigger.SendTime + offset, found
	}
	proxyOrigin, hasProxyClock := findOrigin(t.log.proxy)
	fullOrigin, hasFullClock := findOrigin(trigger.owner.Decoy)
	wireIndex, isLogged := t.log.findWireRecord(trigger.Exchange)
	if !hasProxyClock || !hasFullClock || !isLogged || t.log.wire[wireIndex].record.AppendTime == 0 {
		return nil
	}
	input, received := t.log.wire[wireIndex], trigger.owner.Commands[trigger.index]
	readDelay, inputDelay := input.record.AppendTime-proxyOrigin, received.InputTime-fullOrigin
	events := map[string]float64{"follower_open": convertToMilliseconds(trigger.owner.OpenTime - fullOrigin)}
	addDurableEvent := func(name string, copies []storedCopy) {
		delays := map[string]time.Duration{}
		for _, stored := range copies {
			origin, found := findOrigin(stored.stream.Machine)
			if !found {
				return
			}
			delays[stored.stream.Machine] = stored.syncTime - origin
		}
		if delay := selectDurableTime(delays); delay != neverDurable {
			events[name] = convertToMilliseconds(delay)
		}
	}
	addDurableEvent("input_durable", input.copies)
	if trigger.index > 0 {
		previous := trigger.owner.Commands[trigger.index-1]
		events["replay_end"] = convertToMilliseconds(previous.InputTime + previous.ServiceTime - fullOrigin)
	}
	commit := t.log.owners[t.log.countOwnersAt(trigger.Exchange)-1]
	events["commit"] = convertToMilliseconds(commit.record.AppendTime - proxyOrigin)
	addDurableEvent("commit_durable", commit.copies)
	return &DelaySplit{
		ToProxyMS:       convertToMilliseconds(readDelay),
		ToFullMachineMS: convertToMilliseconds(inputDelay - readDelay),
		ExcessServiceMS: convertToMilliseconds(c.getExcessService(t.getCommandService(trigger))),
		ToClientMS:      convertToMilliseconds(trigger.Latency - inputDelay - received.ServiceTime),
		EventsMS:        events,
	}
}
