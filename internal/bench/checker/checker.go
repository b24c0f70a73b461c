// Package checker scores a benchmark run and checks the five promises against its
// evidence. It shares no comparison or rule code with the product. It reads the
// capture log for two things only: when bytes were synced, and which decoy the
// commit records name, a claim that the decoys' journals must then confirm.
package checker

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// The promises, as the keys of Report.Promises.
const (
	PromiseCapture     = "capture_log"
	PromiseStream      = "coherent_stream"
	PromiseHandoff     = "atomic_handoff"
	PromiseVote        = "one_reply_per_vote"
	PromiseContainment = "containment"
	// PromiseAvailability is that an admitted connection is not reset, and that a visit is not lost.
	PromiseAvailability = "availability"
)

type checker struct {
	evidence   *Evidence
	workload   *workload.Workload
	manifest   *history.Manifest
	giveaways  workload.Patterns
	sessions   []*session
	clocks     *clockModel
	traits     addressTraits
	congestion map[proxyPeriod]bool
	// identityAddresses holds the first address that showed each identity.
	identityAddresses map[trait]netip.Addr
	// idleRoundTrips holds the fastest TCP handshake of each generator.
	idleRoundTrips map[*HostEvidence]time.Duration
	serviceLimits  map[serviceClass]time.Duration
	report         *Report
}

// Check returns the report of a run. clockTolerance is the largest error of a
// host's clock during it.
func Check(evidence *Evidence, clockTolerance time.Duration) (*Report, error) {
	giveaways, err := workload.CompilePatterns(evidence.Workload.Rules.Giveaway)
	if err != nil {
		return nil, fmt.Errorf("rules.giveaway: %w", err)
	}
	faults, err := listFaults(evidence)
	if err != nil {
		return nil, err
	}
	sessions, unselected := joinEvidence(evidence)
	c := &checker{
		evidence:          evidence,
		workload:          evidence.Workload,
		manifest:          &evidence.Hosts[0].Manifest,
		giveaways:         giveaways,
		sessions:          sessions,
		clocks:            newClockModel(sessions, faults, clockTolerance),
		traits:            countTraits(sessions),
		identityAddresses: map[trait]netip.Addr{},
		idleRoundTrips:    findIdleRoundTrips(sessions),
		report:            newReport(evidence, faults),
	}
	c.congestion = c.findCongestion()
	for _, host := range evidence.Hosts {
		c.addHostTotals(host)
	}
	for _, s := range sessions {
		c.checkSession(s)
	}
	for _, s := range slices.Concat(sessions, unselected) {
		c.checkAvailability(s)
	}
	c.checkMulticast()
	c.serviceLimits = computeServiceLimits(sessions)
	c.scoreDelays()
	c.scoreNetworkFloor()
	c.scoreHandoffs()
	c.scoreFlags()
	c.scoreImpacts()
	c.scoreVotes()
	c.compareTimings()
	c.checkValidity()
	c.evaluateCriteria()
	return c.report, nil
}

func (c *checker) addHostTotals(host *HostEvidence) {
	report := c.report
	report.Load.Measured.Add(host.Volume)
	report.Resources = append(report.Resources, computeTrends(host.Resources)...)
	for role, seconds := range host.CPUSeconds {
		report.CPUSeconds[role] += seconds
	}
	report.ProxyCPUSeconds, report.CaptureCPUSeconds = report.CPUSeconds[workload.RoleProxy], report.CPUSeconds[workload.RoleLog]
	for tier, count := range host.DecoyCommandCounts {
		report.Load.DecoyCommandCounts[tier] += count
	}
	for cause, count := range host.FailureCounts {
		report.FailureCounts[cause] += count
	}
	report.Promises[PromiseContainment] += host.Escapes.Count
	report.PromiseViolationCount += host.Escapes.Count
	report.Violations.addPackets(PromiseContainment+": a packet arrived in the internet namespace", host.Escapes)
	report.Fingerprints.addPackets("IP or TCP header changed within a connection", host.HeaderChanges)
	report.Checked.SegmentCount += host.HeaderChanges.InspectedCount
}

func (c *checker) checkSession(s *session) {
	// Only sampled connections and those of escalating sessions have server records.
	traces := slices.DeleteFunc(slices.Clone(s.traces), func(t *trace) bool { return t != s.getMainTrace() && !c.manifest.IsSampled(t.Flow) })
	for _, t := range traces {
		if lag, isOmitted := c.isOmittedAsLate(t); isOmitted {
			c.report.InvalidReasons.addFinding(t, "a connection opened too late for its server records to be sampled", fmt.Sprint(lag, " after its session's scheduled start"))
			continue
		}
		c.report.Checked.MigrationCount += len(t.log.laterProxies)
		c.attributeFaults(t)
		c.checkDurability(t)
		c.checkOwnership(t)
		c.checkState(t)
		c.checkVotes(t)
		c.checkTraits(t)
		c.checkContents(t)
	}
	if s.Failure != nil {
		s.setFlag(s.Failure.Cause, "%s", s.Failure.Detail)
		if s.Failure.Cause == history.CauseProtocol {
			c.addViolation(s.getMainTrace(), PromiseStream, "the client received malformed output", "%s", s.Failure.Detail)
		}
	}
}

func (c *checker) addViolation(t *trace, promise, cause, format string, arguments ...any) {
	c.report.Promises[promise]++
	c.report.PromiseViolationCount++
	c.report.Violations.addFinding(t, promise+": "+cause, fmt.Sprintf(format, arguments...))
}
