package history

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"
	"net/netip"
	"os"
	"time"

	"decoysplice/internal/bench/workload"
)

// The files in the evidence directory of one host.
const (
	HostFileName     = "host.json"
	WorkloadFileName = "workload.yaml"
	SessionsFileName = "sessions.gob.zst"
	LegsFileName     = "legs.gob.zst"
	LogFileName      = "log.gob.zst"
)

// Settings holds the parameters that are fixed when a run is prepared.
type Settings struct {
	Version   int                `json:"version"`
	Overrides workload.Overrides `json:"overrides"`
	Pacing    bool               `json:"pacing"`
	// HoldTimeout and FollowerDebt replace the product's defaults unless they are 0.
	HoldTimeout  time.Duration `json:"hold_timeout_ns,omitempty"`
	FollowerDebt time.Duration `json:"follower_debt_ns,omitempty"`
	// SampleShare is the share of background and bulk sessions whose evidence is
	// kept. Evidence of escalating sessions is always kept.
	SampleShare float64 `json:"sample_share"`
}

// Manifest holds the parameters that all hosts of a run share.
type Manifest struct {
	Settings
	StartTime time.Time `json:"start_time"`
	// GeneratorCount is the number of hosts that run attackers.
	GeneratorCount int `json:"generator_count"`
	// Services lists the public addresses of each protocol, by target rank.
	Services map[string][]Service `json:"services"`
	// FirstSource is the IPv4 address of source rank 0. The other ranks follow it.
	FirstSource netip.Addr `json:"first_source"`
	// Witnesses names the capture nodes and decoy hosts, all of whose evidence
	// the checker needs.
	Witnesses []string `json:"witnesses"`
	Nodes     []Node   `json:"nodes"`
}

// Node is one process of the lab.
type Node struct {
	Name      string `json:"name"`
	Role      string `json:"role"`
	Machine   string `json:"machine"`
	HostIndex int    `json:"host_index"`
	// Decoys names the decoys of a decoy host, or those behind an agent.
	Decoys []string `json:"decoys,omitempty"`
}

// ResolveSource returns the source of plan.
func (m *Manifest) ResolveSource(plan *workload.Plan) netip.Addr {
	source := m.FirstSource.As4()
	binary.BigEndian.PutUint32(source[:], binary.BigEndian.Uint32(source[:])+uint32(plan.SourceRank))
	return netip.AddrFrom4(source)
}

// ResolveService returns the target of plan's connections that have protocol.
func (m *Manifest) ResolveService(plan *workload.Plan, protocol string) Service {
	services := m.Services[protocol]
	return services[plan.TargetRank%len(services)]
}

// IsSampled reports whether flow is in the uniform sample of connections.
func (m *Manifest) IsSampled(flow Flow) bool {
	hash := crc32.ChecksumIEEE(flow.Target.AppendTo(flow.Source.AppendTo(nil)))
	return float64(hash) <= m.SampleShare*math.MaxUint32
}

// Service is a public address with its test account.
type Service struct {
	Address  netip.AddrPort `json:"address"`
	User     string         `json:"user,omitempty"`
	Password string         `json:"password,omitempty"`
	Database string         `json:"database,omitempty"`
}

// Host is what one host observed, apart from its record files. Its totals cover
// all sessions, whatever Manifest.SampleShare is.
type Host struct {
	Manifest Manifest `json:"manifest"`
	// GeneratorIndex is nil if the host ran no attackers.
	GeneratorIndex *int `json:"generator_index,omitempty"`
	// Witnesses names the members of Manifest.Witnesses that ran on the host.
	Witnesses []string        `json:"witnesses"`
	Volume    workload.Volume `json:"volume"`
	// FailureCounts counts the sessions by Failure.Cause.
	FailureCounts map[string]int `json:"failure_counts"`
	// DecoyCommandCounts counts the commands of the measured window by tier.
	DecoyCommandCounts map[string]int `json:"decoy_command_counts"`
	// CPUSeconds is the CPU time of the measured window by role.
	CPUSeconds map[string]float64 `json:"cpu_s"`
	Faults     []Fault            `json:"faults"`
	// Resources is in the order of time.
	Resources []ResourceSample `json:"resources,omitempty"`
	// Escapes holds the packets that arrived in the lab's internet namespace.
	Escapes PacketFindings `json:"escapes"`
	// HeaderChanges holds the TCP segments to attackers whose IP or TCP header
	// disagreed with earlier segments of their connection.
	HeaderChanges PacketFindings `json:"header_changes"`
	// Echoes is empty unless the host ran attackers and the run had other hosts.
	Echoes Echoes `json:"echoes,omitzero"`
}

// ResourceSample is the resource use of one node at one time.
type ResourceSample struct {
	Node   string             `json:"node"`
	Values map[string]float64 `json:"values"`
}

// PacketFindings is the result of a packet observer.
type PacketFindings struct {
	InspectedCount int      `json:"inspected_count"`
	Count          int      `json:"count"`
	Examples       []string `json:"examples,omitempty"`
}

// The values of Fault.Action that have a meaning besides those of the workload format.
const (
	// ActionDestroy is a machine that was lost with its evidence.
	ActionDestroy   = "destroy"
	ActionPowerLoss = "power_loss"
	// ActionSlowDisk and ActionClockStep exempt no session.
	ActionSlowDisk  = "slow_disk"
	ActionClockStep = "clock_step"
)

// Fault is an injected failure.
type Fault struct {
	Action string `json:"action"`
	Role   string `json:"role,omitempty"`
	// Machines stands for all nodes with these values of Node.Machine.
	Machines []string `json:"machines,omitempty"`
	// Nodes is empty if the fault was skipped.
	Nodes []string `json:"nodes"`
	// Sessions that were live on Nodes between StartSeconds and EndSeconds are
	// affected. For a kill, that is the time that the signal took.
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
	// RestartSeconds is when killed nodes were started again.
	RestartSeconds float64 `json:"restart_s,omitempty"`
	Note           string  `json:"note,omitempty"`
}

// WriteJSON writes value to path.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// ReadJSON reads the file at path into value.
func ReadJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}
