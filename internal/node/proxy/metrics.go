package proxy

import (
	"errors"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/node/proxy/slotarchive"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// metrics counts the events of all sessions of a proxy.
type metrics struct {
	sessions, rejections, handoffs, aborts, commits, votes monitor.CounterSet
	archives, fallbacks                                    monitor.CounterSet
	handoffStall, captureWait                              prometheus.Observer
	fastHandoffs, departures, droppedProbes                prometheus.Counter
}

func (s *server) registerMetrics(m *monitor.Monitor) {
	latencyBounds := []float64{0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.025, 0.05, 0.1, 0.25, 1, 5}
	captureWait := m.NewHistogram("capture_wait_seconds", "Time for which a write to an attacker waited for the capture log.", latencyBounds...)
	s.metrics = metrics{
		sessions:      m.NewCounterSet("sessions_total", "Attacker connections.", "protocol", s.settings.Load().deployment.ListServiceProtocols()...),
		rejections:    m.NewCounterSet("sessions_failed_total", "Connections that the proxy refused or lost by its own fault.", "cause", "limit", "overload", "evicted", "decoy", "visit", "capture", "panic"),
		handoffs:      m.NewCounterSet("handoffs_total", "Escalations by their first outcome.", "outcome", "committed", "aborted"),
		aborts:        m.NewCounterSet("handoff_aborts_total", "Aborted handoffs.", "cause", "divergence", "hold timeout", "no slot", "pinned", "attacker"),
		commits:       m.NewCounterSet("commits_total", "Changes of a session's primary decoy.", "cause", event.CauseHandoff, event.CauseVote, event.CauseFailover),
		votes:         m.NewCounterSet("votes_total", "Multicast exchanges.", "outcome", "clean", "fallback"),
		archives:      m.NewCounterSet("slot_archives_total", "Archives of departed visits' slots.", "outcome", "saved", "failed", "restored"),
		fallbacks:     m.NewCounterSet("slot_fallbacks_total", "Times that a slot's writes were confirmed with one copy, until its next archive.", "cause", slotarchive.FallbackCauses...),
		droppedProbes: m.NewCounter("probes_dropped_total", "Raw connections beyond the limits for scans, which are not logged."),
		fastHandoffs:  m.NewCounter("handoffs_within_20ms_total", "Committed escalations that held their session and its first reply for at most 20 ms."),
		departures:    m.NewCounter("handoff_departures_total", "Sessions that ended within 2 s of the first outcome of their escalation."),
		handoffStall:  m.NewHistogram("handoff_stall_seconds", "Time from an escalation to its first outcome, plus the wait of a full machine's first reply.", latencyBounds...),
		captureWait: prometheus.ObserverFunc(func(seconds float64) {
			captureWait.Observe(seconds)
			s.pressure.ObserveLogWait(time.Duration(seconds * float64(time.Second)))
		}),
	}

	m.AddGauge("sessions_active", "Live attacker connections.", func() float64 { return float64(s.admission.countConnections()) })
	m.AddGauge("transcript_spill_bytes", "Size of the sessions' spill files.", func() float64 { return float64(s.spillBudget.GetUsedSize()) })
	m.AddFlag("decoys_available", "1 if every kind of decoy has an available member.", s.decoys.Ready)
	m.AddFlag("overloaded", "1 while new connections wait because established sessions are slow.", s.pressure.IsOverloaded)
	s.capture.RegisterMetrics(m)
	steer.RegisterConntrackMetrics(m, s.node.Role)
	m.SetReadinessCheck(func() error {
		switch identityErr := s.member.GetIdentityConflict().Check(); {
		case s.isStopping.Load():
			return errors.New("the proxy is stopping")
		case identityErr != nil:
			return identityErr
		case !s.capture.Available():
			return errors.New("fewer than 2 capture machines accept writes")
		case s.identities.IsCold():
			return errors.New("computing the RSA host keys")
		case !s.isReady():
			return errors.New("waiting for decoys")
		case s.pressure.IsOverloaded():
			return errors.New("overloaded: new connections wait, because decoys or the capture log are slow")
		case s.pressure.LacksFullMachines():
			return errors.New("the full machines are overloaded: most handoffs find no slot or pass their hold timeout; cheap sessions are still served")
		}
		return errors.Join(s.checkServices(), s.checkSteering(), s.checkStandbys())
	})
}

// countEvent takes the events of the session's machine, under the relay's mutex.
func (r *relay) countEvent(details event.Event) {
	counters := &r.server.metrics
	switch details := details.(type) {
	case event.HandoffBegin:
		r.handoffStartTime = time.Now()
	case event.HandoffAbort:
		cause, _, _ := strings.Cut(details.Cause, ":")
		counters.aborts.Increment(cause)
		r.countHandoff("aborted", cause == "hold timeout" || cause == "no slot")
	case event.Commit:
		if counters.commits.Increment(details.Cause); details.Cause == event.CauseHandoff {
			r.countHandoff("committed", false)
		}
	case event.Vote:
		if details.Fallback {
			counters.votes.Increment("fallback")
		} else {
			counters.votes.Increment("clean")
		}
	}
}

func (r *relay) countHandoff(outcome string, isLate bool) {
	if !r.handoffStartTime.IsZero() {
		// A service without a full machine has no load to report.
		r.server.pressure.ObserveHandoff(isLate && r.server.decoys.HasAvailableDecoy(protocol.Full, r.binding.Persona, r.binding.Protocol))
		r.server.metrics.handoffs.Increment(outcome)
		if outcome == "committed" {
			r.handoffStall.holdTime = max(time.Since(r.handoffStartTime), time.Nanosecond)
		} else {
			r.server.metrics.handoffStall.Observe(time.Since(r.handoffStartTime).Seconds())
		}
		r.handoffStartTime = time.Time{}
		r.handoffEndTime.CompareAndSwap(nil, new(time.Now()))
	}
}

// countDeparture runs when the session ends.
func (c *connection) countDeparture() {
	if endTime := c.handoffEndTime.Load(); endTime != nil && time.Since(*endTime) <= event.DepartureWindow {
		c.server.metrics.departures.Inc()
	}
}
