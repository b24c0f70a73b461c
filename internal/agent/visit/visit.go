// Package visit lets the connections of one visit agree on one machine, through
// any proxies.
//
// An emulator's state is private to a connection, so at most one connection of
// a visit runs on the cheap tier: the holder of the visit's token. When another
// connection asks for the token, the holder hands off to a new slot, publishes
// it and releases the token. All others then attach to that slot. No session
// that has written is replayed into another's slot, so a failed replay cannot
// change a visit's state.
//
// A holder that cannot be handed off keeps the token until its writes are in a
// slot. It then stays on the cheap tier, which makes the visit split. There it
// runs a command only with the token, or while no other connection has changed
// the visit's slot.
//
// A visit's owners are the first two reachable agents in its rendezvous order.
// Each keeps a token and a Record in its Directory. A connection is a Member at
// both, and acquires their tokens in that order. Owners never talk to each
// other: members carry the newest Record to an owner that lacks it.
package visit

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/netip"
	"slices"

	"decoysplice/internal/protocol"
)

// ErrSlotGone reports that a visit's slot has been destroyed.
var ErrSlotGone = errors.New("the visit's slot no longer exists")

// ErrLocked reports that another connection has writes that are in no slot.
var ErrLocked = errors.New("the writes of another connection are in no slot")

// Key identifies a visit.
type Key struct {
	Source, Target netip.Addr
	Protocol       string
}

// NewKey returns the key of the session that binding describes.
func NewKey(binding protocol.Binding) Key {
	return Key{Source: binding.Source.Addr(), Target: binding.Target.Addr(), Protocol: binding.Protocol}
}

// Slot identifies a slot by the leg that created it. The zero value is no slot.
type Slot struct {
	Decoy     string `json:"decoy"`
	SessionID string `json:"session_id"`
	Leg       int    `json:"leg"`
}

// Record is the state of a visit. Copies converge in any order of merging.
type Record struct {
	// Version increases with each change of Slot.
	Version int  `json:"version,omitempty"`
	Slot    Slot `json:"slot,omitzero"`
	// IsShared is set once a second connection uses Slot.
	IsShared bool `json:"shared,omitempty"`
	// IsSplit is set once a connection has stayed on the cheap tier without the token.
	IsSplit bool `json:"split,omitempty"`
	// Writer is the session that may have written since then, or severalWriters.
	Writer string `json:"writer,omitempty"`
	// A slot of a Version below MinimumVersion lacks a write of the cheap tier.
	MinimumVersion int `json:"minimum_version,omitempty"`
	// Attempts is sorted and immutable.
	Attempts []Attempt `json:"attempts,omitempty"`
}

func (r Record) isEqual(other Record) bool {
	return r.Version == other.Version && r.Slot == other.Slot && r.IsShared == other.IsShared && r.IsSplit == other.IsSplit &&
		r.Writer == other.Writer && r.MinimumVersion == other.MinimumVersion && slices.Equal(r.Attempts, other.Attempts)
}

const severalWriters = "*"

func mergeWriters(a, b string) string {
	if a != "" && b != "" && a != b {
		return severalWriters
	}
	return cmp.Or(a, b)
}

// HasOtherWriter reports whether a session other than sessionID may have written in a split visit.
func (r Record) HasOtherWriter(sessionID string) bool { return r.Writer != "" && r.Writer != sessionID }

// HasSlot reports whether the visit has a slot.
func (r Record) HasSlot() bool { return r.Slot != Slot{} }

func mergeRecords(a, b Record) Record {
	order := cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Slot.SessionID, b.Slot.SessionID))
	if order < 0 {
		a, b = b, a
	}
	a.IsShared = a.IsShared || b.IsShared && a.Slot == b.Slot
	a.IsSplit, a.Writer, a.MinimumVersion = a.IsSplit || b.IsSplit, mergeWriters(a.Writer, b.Writer), max(a.MinimumVersion, b.MinimumVersion)
	a.Attempts = mergeAttempts(a.Attempts, b.Attempts)
	return a
}

// intent is a member's interest in the token.
type intent uint8

const (
	// intentReserve is the initial intent. The only member of a visit without a
	// slot gets the token at once, so that its login waits for no round trip.
	intentReserve intent = iota
	intentNone
	// intentAcquire asks for the token, unless the visit has a slot.
	intentAcquire
	// intentHold asks for the token for a session that runs on the cheap tier.
	intentHold
)

// request is the state of a member. Each one replaces the previous one.
type request struct {
	Sequence int    `json:"sequence"`
	Intent   intent `json:"intent"`
	Record   Record `json:"record,omitzero"`
	Guess    *guess `json:"guess,omitempty"`
}

// view is an owner's state after the member's request with Sequence.
type view struct {
	Sequence int    `json:"sequence,omitempty"`
	Record   Record `json:"record,omitzero"`
	HasToken bool   `json:"token,omitempty"`
	// IsContended tells the holder that another member asks for the token.
	IsContended bool `json:"contended,omitempty"`
	// IsLocked is set while another member holds the token.
	IsLocked bool `json:"locked,omitempty"`
}

func encodeMessage(value any) (protocol.Message, error) {
	data, err := json.Marshal(value)
	return protocol.Message{Data: data}, err
}
