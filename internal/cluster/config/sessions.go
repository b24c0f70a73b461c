package config

import (
	"cmp"
	"time"
)

// Sessions holds the settings that all proxies apply to a session. Zero values
// select the defaults.
type Sessions struct {
	// DisablePacing releases a cheap decoy's replies at once. It saves the few
	// milliseconds that a full machine would take, and so lets an attacker tell
	// the tiers apart. Set it only to measure the proxy's own delay; see
	// journal/pacing.md.
	DisablePacing bool `yaml:"disable_pacing,omitempty"`
	// FollowerDebt is the estimated replay time at which a session gets a
	// speculative follower on a full machine.
	FollowerDebt time.Duration `yaml:"follower_debt,omitempty"`
	// ConnectionLimit and SourceConnectionLimit apply to each proxy.
	ConnectionLimit       int `yaml:"connection_limit,omitempty"`
	SourceConnectionLimit int `yaml:"source_connection_limit,omitempty"`
	// TranscriptLimitMiB is the size above which a session stays on its decoy.
	TranscriptLimitMiB int `yaml:"transcript_limit_mib,omitempty"`
	// TranscriptTotalMiB bounds the spill files of each proxy. The largest sessions reach it first.
	TranscriptTotalMiB int `yaml:"transcript_total_mib,omitempty"`
	// LeaseGracePeriod is how long a slot waits for a proxy, agent or decoy host
	// that is paused or cut off. It takes effect when a proxy or agent starts.
	LeaseGracePeriod time.Duration `yaml:"lease_grace_period,omitempty"`
	// StandbyTimeout is how long a proxy waits for a silent standby before it continues without that one.
	StandbyTimeout time.Duration `yaml:"standby_timeout,omitempty"`
	// TakeoverTimeout is how long a proxy may be silent before its standbys continue its sessions.
	TakeoverTimeout time.Duration `yaml:"takeover_timeout,omitempty"`
	// FailoverTimeout is how long a decoy's host may leave a probe unanswered before the sessions
	// that wait for it are replayed elsewhere. It takes effect when a proxy starts.
	FailoverTimeout time.Duration `yaml:"failover_timeout,omitempty"`
	// DisableTakeover stops the commits from which a proxy continues a lost
	// one's sessions. It saves up to a fifth of a proxy's CPU time, and all of those
	// sessions are reset instead. Set it only to measure that; see journal/busy-takeover.md.
	DisableTakeover bool `yaml:"disable_takeover,omitempty"`
	// AckGate takes effect when a proxy starts.
	AckGate GateMode `yaml:"ack_gate,omitempty"`
	// PacketSplice forwards the segments of handed-off plaintext sessions instead
	// of relaying their streams, and takes effect when a proxy starts. It gives
	// one TCP connection from the attacker to the agent. It is off because it
	// costs more CPU and ends failover; turn it on to study TCP behavior end to
	// end. See journal/packet-splice.md.
	PacketSplice bool `yaml:"packet_splice,omitempty"`
}

func (s *Sessions) validate(v validator) {
	applyPositiveDefault(v, "follower_debt", &s.FollowerDebt, 2*time.Millisecond)
	applyPositiveDefault(v, "connection_limit", &s.ConnectionLimit, 8000)
	applyPositiveDefault(v, "source_connection_limit", &s.SourceConnectionLimit, max(s.ConnectionLimit, 1))
	applyPositiveDefault(v, "transcript_limit_mib", &s.TranscriptLimitMiB, 1024)
	applyPositiveDefault(v, "transcript_total_mib", &s.TranscriptTotalMiB, 8*max(s.TranscriptLimitMiB, 1024))
	applyPositiveDefault(v, "failover_timeout", &s.FailoverTimeout, 300*time.Millisecond)
	applyPositiveDefault(v, "lease_grace_period", &s.LeaseGracePeriod, 30*time.Second)
	applyPositiveDefault(v, "standby_timeout", &s.StandbyTimeout, 150*time.Millisecond)
	applyPositiveDefault(v, "takeover_timeout", &s.TakeoverTimeout, 400*time.Millisecond)
	s.AckGate.validate(v.selectPath("ack_gate"))
}

func applyPositiveDefault[T int | int64 | time.Duration](v validator, key string, value *T, defaultValue T) {
	if *value = cmp.Or(*value, defaultValue); *value < 0 {
		v.selectPath(key).reportf("%s is %v, expected a positive value", key, *value)
	}
}
