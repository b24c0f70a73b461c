package checker

import (
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

const (
	// clockWindow is the period over which a clock offset counts as constant.
	clockWindow = 5 * time.Second
	// clockDrift is the allowance for drift within one clockWindow: 100 ppm.
	clockDrift = 500 * time.Microsecond
	// generatorRole is the role of the nodes whose hosts run the attackers.
	generatorRole = "switch"
)

// clockModel converts times on other hosts to a generator's clock, without
// trusting any clock. A server event cannot precede the input that caused it, so
// the smallest observed (event time - send time) is an upper bound of the offset.
// Subtracting it gives the earliest time at which an event can have happened.
// That never invents a late sync. It hides one that was late by less than the
// fastest path from the client to that host.
type clockModel struct {
	offsets map[clockKey]time.Duration
	// tolerance is the largest error of a clock.
	tolerance time.Duration
	steps     []clockStep
}

// clockStep is a period in which a step of a clock may have falsified offsets.
type clockStep struct {
	workload.Window
	fault FaultReport
}

// affectsOffset reports whether the step may have been on server or on a generator.
// A fault that names only nodes does not list the others on their machine.
func (s clockStep) affectsOffset(server *HostEvidence) bool {
	return len(s.fault.Machines) == 0 || s.fault.roles[generatorRole] ||
		slices.ContainsFunc(server.Witnesses, func(name string) bool { return slices.Contains(s.fault.Nodes, name) })
}

type clockKey struct {
	generator, server *HostEvidence
	window            time.Duration
}

func newClockKey(t *trace, server *HostEvidence, sendTime time.Duration) clockKey {
	return clockKey{generator: t.session.host, server: server, window: sendTime.Truncate(clockWindow)}
}

func newClockModel(sessions []*session, faults []FaultReport, tolerance time.Duration) *clockModel {
	model := &clockModel{offsets: map[clockKey]time.Duration{}, tolerance: tolerance}
	for _, fault := range faults {
		if fault.Action == history.ActionClockStep {
			// After a backward step, a replay or repair of an older input can
			// appear to precede that input.
			model.steps = append(model.steps, clockStep{fault: fault, Window: workload.Window{
				Start: (workload.ConvertSeconds(fault.StartSeconds) - tolerance).Truncate(clockWindow),
				End:   workload.ConvertSeconds(fault.EndSeconds).Truncate(clockWindow) + clockWindow,
			}})
		}
	}
	for _, s := range sessions {
		for _, t := range s.traces {
			model.observeTrace(t)
		}
	}
	return model
}

func (m *clockModel) observeTrace(t *trace) {
	observe := func(server *HostEvidence, sendTime, eventTime time.Duration) {
		key := newClockKey(t, server, sendTime)
		if offset, ok := m.offsets[key]; !ok || eventTime-sendTime < offset {
			m.offsets[key] = eventTime - sendTime
		}
	}
	for _, l := range t.legs {
		for index := range min(len(l.Commands), len(t.commands)) {
			// A journal lists pipelined commands in the order of their replies.
			if l.Commands[index].Text == t.commands[index].Command {
				observe(l.host, t.commands[index].SendTime, l.Commands[index].InputTime)
			}
		}
	}
	for _, exchange := range t.Exchanges {
		if index, found := t.log.findWireRecord(&exchange); found && exchange.IsAnswered() {
			for _, stored := range t.log.wire[index].copies {
				observe(stored.host, exchange.SendTime, stored.syncTime)
			}
		}
	}
}

// convertTime returns the earliest time on the clock of t's generator at which
// server's clock can have shown eventTime, for an event near sendTime.
func (m *clockModel) convertTime(t *trace, server *HostEvidence, sendTime, eventTime time.Duration) time.Duration {
	if server == t.session.host {
		return eventTime
	}
	offset, ok := m.offsets[newClockKey(t, server, sendTime)]
	if !ok || m.isNearStep(server, sendTime) {
		return sendTime
	}
	return eventTime - offset - clockDrift
}

// isNearStep reports whether the clock of server or of a generator stepped near offset.
func (m *clockModel) isNearStep(server *HostEvidence, offset time.Duration) bool {
	return slices.ContainsFunc(m.steps, func(step clockStep) bool {
		return step.Contains(offset) && step.affectsOffset(server)
	})
}
