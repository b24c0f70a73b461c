// Package workload loads the files that describe benchmark runs and expands them
// into sessions. Everything here is a pure function of the file and its seed, so
// generators and checkers on different hosts agree without communicating.
// docs/workloads.md specifies the format.
package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"decoysplice/internal/base/distribution"
	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/decoy/standin"
)

// Version is the version of the workload format.
const Version = 1

// The protocols of scripts.
const (
	SSH      = "ssh"
	Telnet   = "telnet"
	SMTP     = "smtp"
	Postgres = "postgres"
	MySQL    = "mysql"
	Modbus   = "modbus"
)

// The values of Script.Handoff.
const (
	HandoffRequired  = "required"
	HandoffOptional  = "optional"
	HandoffForbidden = "forbidden"
)

// The values of Fault.Action.
const (
	FaultKill             = "kill"
	FaultPause            = "pause"
	FaultPartition        = "partition"
	FaultEmptyDiskRestart = "empty_disk_restart"
)

// The values of Fault.Role. RoleCheap and RoleFull are also the decoy tiers.
const (
	RoleProxy      = "proxy"
	RoleLog        = "log"
	RoleController = "controller"
	RoleAgent      = "agent"
	RoleCheap      = "cheap"
	RoleFull       = "full"
)

// Workload describes one run.
type Workload struct {
	Version         int                       `yaml:"version"`
	Name            string                    `yaml:"name"`
	Seed            uint64                    `yaml:"seed"`
	WarmupSeconds   float64                   `yaml:"warmup_s"`
	DurationSeconds float64                   `yaml:"duration_s"`
	Sessions        Curve                     `yaml:"sessions"`
	Escalations     Escalations               `yaml:"escalations"`
	Bulk            BulkLoad                  `yaml:"bulk"`
	Sources         Sources                   `yaml:"sources"`
	Targets         Targets                   `yaml:"targets"`
	Decoys          Decoys                    `yaml:"decoys"`
	ThinkMS         distribution.Distribution `yaml:"think_ms"`
	TimeoutMS       float64                   `yaml:"timeout_ms"`
	RiskySendShare  float64                   `yaml:"risky_send_share"`
	Rules           Rules                     `yaml:"rules"`
	// With ShippedRules, only the checker uses Rules.
	ShippedRules     bool                `yaml:"shipped_rules"`
	ReturnTTLSeconds float64             `yaml:"return_ttl_s"`
	Inject           []standin.Injection `yaml:"inject"`
	Faults           []Fault             `yaml:"faults"`
	Scripts          map[string]*Script  `yaml:"scripts"`

	// SkippedScripts names the scripts that Overrides.Protocols removed.
	SkippedScripts []string `yaml:"-"`
}

// Escalations sets the arrival of escalating sessions.
type Escalations struct {
	PercentPerMinute Curve   `yaml:"percent_per_min"`
	Bursts           []Burst `yaml:"bursts"`
}

// Burst is a group of sessions that escalate at nearly the same time.
type Burst struct {
	AtSeconds     float64 `yaml:"at_s"`
	Percent       float64 `yaml:"percent"`
	LeadSeconds   float64 `yaml:"lead_s"`
	SpreadSeconds float64 `yaml:"spread_s"`
}

// BulkLoad sets the arrival of bulk sessions and the rate of each transfer.
type BulkLoad struct {
	Mbps Curve `yaml:"mbps"`
	// TransferMbps is 0 for transfers without pacing.
	TransferMbps float64 `yaml:"transfer_mbps"`
}

// With defaultSources and a return_ttl_s, each session has a source of its own.
var defaultSources = Sources{Count: 1}

// Sources sets the number and the popularity of attacker addresses.
type Sources struct {
	Count int     `yaml:"count"`
	Zipf  float64 `yaml:"zipf"`
}

// Targets sets the popularity of public addresses.
type Targets struct {
	Zipf float64 `yaml:"zipf"`
}

// Decoys sizes the honeynet.
type Decoys struct {
	Cheap            map[string]int `yaml:"cheap"`
	Full             int            `yaml:"full"`
	FullSessionLimit int            `yaml:"full_session_limit"`
	// AllServices gives the protocols of a server the same addresses.
	AllServices bool `yaml:"all_services"`
	// Variety gives each address its own hardware, users and bait.
	Variety bool `yaml:"variety"`
	// AllPorts makes every other port of an address raw.
	AllPorts bool `yaml:"all_ports"`
}

// Rules holds the patterns that the front door and the checker each compile.
type Rules struct {
	Escalate       map[string][]string `yaml:"escalate,omitempty"`
	Risky          map[string][]string `yaml:"risky,omitempty"`
	Giveaway       []string            `yaml:"giveaway,omitempty"`
	VoteDeadlineMS int                 `yaml:"vote_deadline_ms,omitempty"`
}

// Fault is a scheduled failure.
type Fault struct {
	AtSeconds float64 `yaml:"at_s"`
	Action    string  `yaml:"action"`
	Role      string  `yaml:"role"`
	Count     int     `yaml:"count"`
	// ForSeconds is nil for a fault that lasts until the end of the run.
	ForSeconds    *float64 `yaml:"for_s"`
	DuringHandoff bool     `yaml:"during_handoff"`
}

// Script is the behaviour of one kind of attacker.
type Script struct {
	Protocol string `yaml:"protocol"`
	// Connections has the protocols of named connections, where they are not Protocol.
	Connections map[string]string          `yaml:"connections"`
	Weights     Weights                    `yaml:"weights"`
	Handoff     string                     `yaml:"handoff"`
	ThinkMS     *distribution.Distribution `yaml:"think_ms"`
	TimeoutMS   float64                    `yaml:"timeout_ms"`
	Steps       []*Step                    `yaml:"steps"`

	// FlatSteps holds all steps, those in loops included, by Step.Index.
	FlatSteps []*Step `yaml:"-"`
}

// GetProtocol returns the protocol of a Step.Connection.
func (s *Script) GetProtocol(connectionName string) string {
	return cmp.Or(s.Connections[connectionName], s.Protocol)
}

// ListProtocols returns the sorted protocols of the script's connections.
func (s *Script) ListProtocols() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq([]string{s.Protocol}, maps.Values(s.Connections)))))
}

// GetDecoyProtocol returns the protocol whose rules and replies a connection with protocol has.
func GetDecoyProtocol(protocol string) string {
	if protocol == Telnet {
		return SSH
	}
	return protocol
}

// GetTimeout returns the reply timeout.
func (s *Script) GetTimeout() time.Duration { return convertMilliseconds(s.TimeoutMS) }

// Weights holds a script's weight in each stream.
type Weights struct {
	Background float64 `yaml:"background"`
	Escalating float64 `yaml:"escalating"`
	Bulk       float64 `yaml:"bulk"`
}

// Overrides are the command-line changes to a workload file.
type Overrides struct {
	Scale float64 `json:"scale"`
	// Warmup and Duration replace the file's values unless they are nil.
	Warmup   *time.Duration `json:"warmup_ns,omitempty"`
	Duration *time.Duration `json:"duration_ns,omitempty"`
	// Protocols, unless empty, lists the protocols whose scripts run.
	Protocols []string `json:"protocols,omitempty"`
	// Unless RandomFaultCount is nil, that many faults from FaultSeed replace the file's.
	RandomFaultCount *int   `json:"random_fault_count,omitempty"`
	FaultSeed        uint64 `json:"fault_seed,omitempty"`
}

// Load reads and validates the file at path and applies overrides.
func Load(path string, overrides Overrides) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	return Parse(path, data, overrides)
}

// Parse is Load for the contents of the file called name.
func Parse(name string, data []byte, overrides Overrides) (*Workload, error) {
	w := &Workload{RiskySendShare: 1, Sources: defaultSources}
	if err := yamlfile.Decode(name, data, w); err != nil {
		return nil, err
	}
	if overrides.Warmup != nil {
		w.WarmupSeconds = overrides.Warmup.Seconds()
	}
	if overrides.Duration != nil {
		w.DurationSeconds = overrides.Duration.Seconds()
	}
	if err := w.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if !(overrides.Scale > 0) {
		return nil, fmt.Errorf("scale is %v, expected a positive number", overrides.Scale)
	}
	w.applyScale(overrides.Scale)
	if overrides.RandomFaultCount != nil {
		w.Faults = w.drawFaults(*overrides.RandomFaultCount, overrides.FaultSeed)
	}
	if len(overrides.Protocols) > 0 {
		w.selectProtocols(overrides.Protocols)
	}
	if len(w.Scripts) == 0 {
		return nil, fmt.Errorf("%s: no script to run for protocols %v", name, overrides.Protocols)
	}
	return w, nil
}

func (w *Workload) applyScale(scale float64) {
	const minimumCheapCount, minimumFullCount = 3, 2
	scaleCount := func(count int) int {
		const roundingError = 1e-9 // 100 * 0.07 is above 7 in floating point.
		return int(math.Ceil(float64(count)*scale - roundingError))
	}
	w.Sessions.scaleValues(scale)
	w.Bulk.Mbps.scaleValues(scale)
	if !w.hasPrivateSources() {
		w.Sources.Count = max(scaleCount(w.Sources.Count), 1)
	}
	w.Decoys.Full = max(scaleCount(w.Decoys.Full), minimumFullCount)
	for protocol, count := range w.Decoys.Cheap {
		w.Decoys.Cheap[protocol] = max(scaleCount(count), minimumCheapCount)
	}
}

func (w *Workload) selectProtocols(protocols []string) {
	for _, name := range w.ListScriptNames() {
		if slices.ContainsFunc(w.Scripts[name].ListProtocols(), func(protocol string) bool { return !slices.Contains(protocols, protocol) }) {
			w.SkippedScripts = append(w.SkippedScripts, name)
			delete(w.Scripts, name)
		}
	}
	maps.DeleteFunc(w.Decoys.Cheap, func(protocol string, _ int) bool { return !slices.Contains(protocols, protocol) })
}

// HasVisits reports whether the connections of one source share their state.
func (w *Workload) HasVisits() bool { return w.ReturnTTLSeconds > 0 }

func (w *Workload) hasPrivateSources() bool { return w.HasVisits() && w.Sources == defaultSources }

// ListScriptNames returns the keys of Scripts in ascending order.
func (w *Workload) ListScriptNames() []string { return slices.Sorted(maps.Keys(w.Scripts)) }

// Window is a half-open interval of time since the start of a run.
type Window struct{ Start, End time.Duration }

// Contains reports whether offset lies in the window.
func (w Window) Contains(offset time.Duration) bool { return w.Start <= offset && offset < w.End }

// GetWindow returns the measured window, whose end is the end of the run.
func (w *Workload) GetWindow() Window {
	return Window{Start: ConvertSeconds(w.WarmupSeconds), End: ConvertSeconds(w.WarmupSeconds + w.DurationSeconds)}
}

// ConvertSeconds converts the value of a key that ends in _s.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
