package checker

import (
	"math"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/timing"
	"decoysplice/internal/bench/workload"
)

// Report is the result of a run. docs/benchmarking.md describes its keys.
type Report struct {
	history.Settings
	Workload  string `json:"workload"`
	HostCount int    `json:"host_count"`

	Valid bool `json:"valid"`
	// Passed reports that the run is valid and that none of Criteria failed.
	Passed bool `json:"passed"`
	HandoffScore
	FalseHandoffCount     int     `json:"false_handoff_count"`
	PromiseViolationCount int     `json:"promise_violation_count"`
	SessionCount          int     `json:"session_count"`
	FlaggedSessionRate    float64 `json:"flagged_session_rate"`
	AddedDelayP99MS       float64 `json:"added_delay_p99_ms"`
	VoteP95MS             float64 `json:"vote_p95_ms"`
	FullMachineCost       float64 `json:"full_machine_cost"`
	ProxyCPUSeconds       float64 `json:"proxy_cpu_s"`
	CaptureCPUSeconds     float64 `json:"capture_cpu_s"`

	Criteria       []Criterion             `json:"criteria"`
	Scripts        map[string]*ScriptScore `json:"scripts"`
	SkippedScripts []string                `json:"skipped_scripts,omitempty"`
	Promises       map[string]int          `json:"promise_violation_counts"`
	Checked        CheckedCounts           `json:"checked"`
	Capture        CaptureReport           `json:"capture"`
	AddedDelay     map[string]Quantiles    `json:"added_delay"`
	// AddedDelayByProxy and AddedDelayByStep cover the ordinary exchanges.
	AddedDelayByProxy map[string]Quantiles `json:"added_delay_by_proxy"`
	AddedDelayByStep  map[string]Quantiles `json:"added_delay_by_step"`
	HandoffDelay      HandoffDelay         `json:"handoff_delay"`
	NetworkFloor      NetworkFloor         `json:"network_floor,omitzero"`
	Votes             VoteReport           `json:"votes"`
	Load              LoadReport           `json:"load"`
	CPUSeconds        map[string]float64   `json:"cpu_s"`
	Faults            []FaultReport        `json:"faults,omitempty"`
	BetweenFaults     *Impact              `json:"between_faults,omitempty"`
	Resources         []ResourceTrend      `json:"resources,omitempty"`
	// FailureCounts covers the whole run, faulted and unsampled sessions included.
	FailureCounts map[string]int  `json:"failure_counts"`
	Timing        []timing.Result `json:"timing,omitempty"`

	InvalidReasons Findings `json:"invalid_reasons,omitempty"`
	Violations     Findings `json:"violations,omitempty"`
	Misses         Findings `json:"misses,omitempty"`
	Flags          Findings `json:"flags,omitempty"`
	Fingerprints   Findings `json:"fingerprints,omitempty"`

	MissedHandoffs []MissedHandoff `json:"missed_handoffs,omitempty"`
}

// HandoffScore describes the escalate steps due in the measured window.
type HandoffScore struct {
	UnnoticedRate      float64 `json:"unnoticed_handoff_rate"`
	UnnoticedRate150ms float64 `json:"unnoticed_handoff_rate_150ms"`
	UnnoticedRate1s    float64 `json:"unnoticed_handoff_rate_1s"`
	// EscalationCount is the denominator of the rates. It excludes FaultedCount.
	EscalationCount int `json:"escalation_count"`
	FaultedCount    int `json:"faulted_escalation_count"`

	unnoticedCounts [len(handoffDelayLimits)]int
}

// ScriptScore is the HandoffScore of one script.
type ScriptScore struct {
	Handoff string `json:"handoff"`
	HandoffScore
}

// CheckedCounts says how much each check covered.
type CheckedCounts struct {
	LoggedExchangeCount int `json:"logged_exchange_count"`
	ReplyCount          int `json:"reply_count"`
	HandoffCount        int `json:"handoff_count"`
	VoteCount           int `json:"vote_count"`
	StateReadCount      int `json:"state_read_count"`
	SegmentCount        int `json:"segment_count"`
	MigrationCount      int `json:"migration_count"`
	// UndecidedVoteCount counts the votes that were correct only if a delivery was
	// slow or lost, under congestion or after a fault of the session's proxy or decoy.
	UndecidedVoteCount int `json:"undecided_vote_count"`
	// LateReadVoteCount counts the fallbacks under measured congestion whose record shows that
	// the proxy read each clean reply after the deadline.
	LateReadVoteCount int `json:"late_read_vote_count"`
	// UnprovenCopyCount counts the records that were durable in time only if a
	// destroyed machine without evidence held a copy. They make the run invalid.
	UnprovenCopyCount int `json:"unproven_copy_count"`
	// UnjournaledReplyCount counts the replies whose journal entry a fault destroyed.
	UnjournaledReplyCount int `json:"unjournaled_reply_count"`
}

// CaptureReport describes the log at the end of the run.
type CaptureReport struct {
	// UnloggedAcknowledgedBytes counts bytes that TCP acknowledged and that never
	// reached two machines, whether or not a reply followed.
	UnloggedAcknowledgedBytes int64 `json:"unlogged_acknowledged_bytes"`
	// UnderReplicatedRecordCount counts answered records that repair had not yet
	// restored to two machines.
	UnderReplicatedRecordCount int `json:"under_replicated_record_count"`
}

// VoteReport describes the risky commands.
type VoteReport struct {
	Latency Quantiles `json:"latency"`
	// WaitForAllLatency is when the slowest of the three decoys had answered.
	WaitForAllLatency Quantiles `json:"wait_for_all_latency"`
	// ThreeDecoyShare is the share that reached three distinct decoys by the vote's
	// deadline. A vote can end earlier, which ThreeDecoyShareBeforeReply shows.
	ThreeDecoyShare            float64 `json:"three_decoy_share"`
	ThreeDecoyShareBeforeReply float64 `json:"three_decoy_share_before_reply"`
	// CheapDecoyLoad is the number of commands run on cheap decoys per command
	// that one answered. Sending every input to all three would make it 3.
	CheapDecoyLoad      float64 `json:"cheap_decoy_load"`
	ExemptFallbackCount int     `json:"exempt_fallback_count"`
}

// LoadReport compares the traffic of the measured window with the workload's.
type LoadReport struct {
	Stated             workload.Volume `json:"stated"`
	Measured           workload.Volume `json:"measured"`
	DecoyCommandCounts map[string]int  `json:"decoy_command_counts"`
	// StartLag is how late the generators started sessions.
	StartLag Quantiles `json:"start_lag"`
}

// FaultReport is a fault with the sessions that were live on its nodes.
type FaultReport struct {
	history.Fault
	SessionCount        int    `json:"session_count"`
	FailedSessionCount  int    `json:"failed_session_count"`
	PendingHandoffCount int    `json:"pending_handoff_count"`
	OtherSessions       Impact `json:"other_sessions"`
	// TimeoutCount counts the failed sessions that got neither a reply nor a reset.
	TimeoutCount int `json:"timeout_count"`

	roles  map[string]bool
	decoys []string
}

// Quantiles summarizes delays by the nearest-rank method.
type Quantiles struct {
	Count int     `json:"count"`
	P50MS float64 `json:"p50_ms"`
	P95MS float64 `json:"p95_ms"`
	P99MS float64 `json:"p99_ms"`
	MaxMS float64 `json:"max_ms"`
}

// Findings groups observations by cause.
type Findings []*FindingGroup

// FindingGroup counts the observations with one cause.
type FindingGroup struct {
	Cause    string    `json:"cause"`
	Count    int       `json:"count"`
	Examples []Example `json:"examples,omitempty"`
}

// Example is one observation.
type Example struct {
	// Session is the script's session_id, and CaptureID the capture log's id.
	Session     string  `json:"session,omitempty"`
	CaptureID   string  `json:"capture_id,omitempty"`
	OpenSeconds float64 `json:"open_s,omitempty"`
	Detail      string  `json:"detail"`
}

const exampleLimit = 3

func newReport(evidence *Evidence, faults []FaultReport) *Report {
	report := &Report{
		Settings:       evidence.Hosts[0].Manifest.Settings,
		Workload:       evidence.Workload.Name,
		HostCount:      len(evidence.Hosts),
		Scripts:        map[string]*ScriptScore{},
		SkippedScripts: evidence.Workload.SkippedScripts,
		Promises:       map[string]int{PromiseCapture: 0, PromiseStream: 0, PromiseHandoff: 0, PromiseVote: 0, PromiseContainment: 0, PromiseAvailability: 0},
		Load:           LoadReport{DecoyCommandCounts: map[string]int{}},
		CPUSeconds:     map[string]float64{},
		FailureCounts:  map[string]int{},
		Faults:         faults,
	}
	if len(faults) > 0 {
		report.BetweenFaults = &Impact{}
	}
	return report
}

// summarizeDelays sorts delays and returns their quantiles.
func summarizeDelays(delays []time.Duration) Quantiles {
	if len(delays) == 0 {
		return Quantiles{}
	}
	slices.Sort(delays)
	getQuantile := func(share float64) float64 {
		return convertToMilliseconds(delays[int(math.Ceil(share*float64(len(delays))))-1])
	}
	return Quantiles{Count: len(delays), P50MS: getQuantile(0.5), P95MS: getQuantile(0.95), P99MS: getQuantile(0.99), MaxMS: getQuantile(1)}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

func (f *Findings) getGroup(cause string) *FindingGroup {
	index := slices.IndexFunc(*f, func(group *FindingGroup) bool { return group.Cause == cause })
	if index < 0 {
		index, *f = len(*f), append(*f, &FindingGroup{Cause: cause})
	}
	return (*f)[index]
}

func (g *FindingGroup) addExample(example Example) {
	if len(g.Examples) < exampleLimit {
		g.Examples = append(g.Examples, example)
	}
}

func (f *Findings) addFinding(t *trace, cause, detail string) {
	group := f.getGroup(cause)
	group.Count++
	group.addExample(Example{Session: t.session.ID, CaptureID: t.log.sessionID, OpenSeconds: t.OpenTime.Seconds(), Detail: detail})
}

func (f *Findings) addPackets(cause string, packets history.PacketFindings) {
	if packets.Count == 0 {
		return
	}
	group := f.getGroup(cause)
	group.Count += packets.Count
	for _, detail := range packets.Examples {
		group.addExample(Example{Detail: detail})
	}
}
