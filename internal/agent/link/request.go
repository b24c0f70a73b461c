package link

import (
	"net/netip"

	"decoysplice/internal/protocol"
)

// OpenRequest asks for a session on a decoy.
type OpenRequest struct {
	Decoy   string           `json:"decoy"`
	Binding protocol.Binding `json:"binding,omitzero"`
	// Speculative permits eviction until the leg is claimed.
	Speculative bool `json:"speculative,omitempty"`
	// Returning asks for an existing slot instead of a new one.
	Returning bool `json:"returning,omitempty"`
	// Probe asks only for a refusal, once the host of Decoy has answered.
	Probe bool `json:"probe,omitempty"`
	// Detachable permits Leg.Detach, at the cost of a dial.
	Detachable bool `json:"detachable,omitempty"`
	// Replaceable makes the leg fail early in an outage, as an unclaimed
	// speculative one does, because a replay on another decoy restores its state.
	Replaceable bool `json:"replaceable,omitempty"`
	// Epoch is that of the session's owner. Client.Resume needs a higher one.
	Epoch uint32 `json:"-"`
	// Host names the host of Decoy, to which the client may have a shortcut.
	Host string `json:"-"`
	// Lookup asks for the channel of the existing leg with this Decoy and Binding.
	Lookup bool `json:"lookup,omitempty"`
	// channelID is set in a received request, so that a leg that is opened with a
	// copy of it can be the route of the received leg.
	channelID uint64
	// SlotID is assigned by the agent for its request to the decoy host.
	SlotID uint64 `json:"slot_id,omitempty"`
}

// isDeferrable reports whether no attacker waits for the leg until it is claimed.
// A voter is speculative too, but its replies have a deadline.
func (r OpenRequest) isDeferrable() bool { return r.Speculative && !r.Replaceable }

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
