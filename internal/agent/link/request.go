package link

import (
	"net/netip"

	"decoysplice/internal/protocol"
)

// OpenRequest asks for a session on a decoy.
type OpenRequest struct {
	Decoy   string           `json:"decoy"`
	Binding protocol.Binding `json:"binding"`
	// Speculative permits eviction until the leg is claimed.
	Speculative bool `json:"speculative,omitempty"`
	// Returning asks for an existing slot instead of a new one.
	Returning bool `json:"returning,omitempty"`
	// Probe asks only for a refusal, once the host of Decoy has answered.
	Probe bool `json:"probe,omitempty"`
	// Detachable permits Leg.Detach, at the cost of a dial.
	Detachable bool `json:"-"`
	// SlotID is assigned by the agent for its request to the decoy host.
	SlotID uint64 `json:"slot_id,omitempty"`
}

// Status is an agent's report to a proxy.
type Status struct {
	// Loads has an entry for each decoy that accepts sessions.
	Loads map[string]Load `json:"loads"`
	// Retained and Released are the changes to the set of retained slots since
	// the previous report of the incarnation.
	Retained []Retention `json:"retained,omitempty"`
	Released []ReturnKey `json:"released,omitempty"`
}

// Load is the occupancy of a decoy.
type Load struct {
	SessionCount int `json:"sessions,omitempty"`
	// ClaimedCount counts the sessions that cannot be evicted.
	ClaimedCount int `json:"claimed,omitempty"`
	// IdleCount counts the retained slots that have no session.
	IdleCount int `json:"idle,omitempty"`
}

// Retention names the decoy that keeps a slot for a returning attacker.
type Retention struct {
	Key   ReturnKey `json:"key"`
	Decoy string    `json:"decoy"`
}

// ReturnKey identifies the sessions that share a retained slot.
type ReturnKey struct {
	Source   netip.Addr `json:"source"`
	Target   netip.Addr `json:"target"`
	Protocol string     `json:"protocol"`
}

// NewReturnKey returns the key of the session that binding describes.
func NewReturnKey(binding protocol.Binding) ReturnKey {
	return ReturnKey{Source: binding.Source.Addr(), Target: binding.Target.Addr(), Protocol: binding.Protocol}
}
