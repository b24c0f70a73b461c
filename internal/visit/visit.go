// Package visit lets the connections of one visit agree on one machine, through
// any proxies.
//
// A visit's State has every write that an attacker has been confirmed, in one of three places:
// a log of the deltas that emulators report, a slot that IsDirty, or the Archive and Changes of a slot.
// A session changes the State before it confirms a write. A visit that has lost that place is
// refused with ErrLost.
//
// The State is a compare-and-swap register (CASPaxos) on the first three agents of different
// machines in the visit's rendezvous order, its owners. Agents on fewer machines have
// witnesses beside them. A connection is a Member at a majority, and at all if one is slow or once
// it changes the State. The latest small deltas are part of the State. Other deltas and archives
// are in Blobs, which two owners have before a State names them, and which nobody here interprets.
//
// Owners never talk to each other. Members carry the newest Record to an owner that lacks it,
// and Client.RunRepairs restores what an owner has lost, before that owner counts again.
//
// The token keeps connections from competing for that register. An emulator runs a command
// only with the token, after it has applied the log. When another connection asks for the
// token, the holder hands off to a new slot, to which all others then attach. If it cannot,
// the visit is split: its connections stay on emulators, and pass the token between commands,
// until a JointReplay moves them to one slot.
package visit

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
)

// ErrSlotGone reports that a visit's slot has been destroyed.
var ErrSlotGone = errors.New("the visit's slot no longer exists")

// ErrLocked reports that another connection has kept the token.
var ErrLocked = errors.New("another connection of the visit keeps its token")

// ErrLost reports that no machine can serve the confirmed writes of a visit. They may
// still exist, as on a stopped host or owner.
var ErrLost = errors.New("no available machine has the visit's writes")

// ErrConflict reports that another change of the visit has come first.
var ErrConflict = errors.New("the visit has changed")

// ErrFull reports that the owners refuse to store further bytes of the visit.
var ErrFull = errors.New("the visit's storage is full")

// ErrNoQuorum reports that the visit's state is unknown.
var ErrNoQuorum = errors.New("no majority of the visit's owners answers")

// Key identifies a visit.
type Key struct {
	Source, Target netip.Addr
	// Protocol is a result of protocol.Binding.GetVisitProtocol.
	Protocol string
}

// NewKey returns the key of the session that binding describes.
func NewKey(binding protocol.Binding) Key {
	return Key{Source: binding.Source.Addr(), Target: binding.Target.Addr(), Protocol: binding.GetVisitProtocol()}
}

// Slot identifies a slot by the leg that created it. The zero value is no slot.
type Slot struct {
	Decoy     string `json:"decoy"`
	SessionID string `json:"session_id"`
	Leg       int    `json:"leg"`
}

// State is what the connections of a visit agree on.
type State struct {
	Identity Identity `json:"identity,omitzero"`
	// Version is the number of deltas that have been appended.
	Version uint64   `json:"version,omitempty"`
	Log     deltaLog `json:"log,omitzero"`
	// Authors lists the sessions that have last appended, the latest first.
	Authors [8]author `json:"authors,omitzero"`
	// Archive and Changes are the copy of a slot. If HasArchive, they replace Log for all sessions but SoleWriter.
	Archive Blob    `json:"archive,omitzero"`
	Changes slotLog `json:"changes,omitzero"`
	// SoleWriter is the session whose transcript, after Log, has all that the copy has. It may still replace its slot by a replay.
	SoleWriter string `json:"sole_writer,omitempty"`
	Slot       Slot   `json:"slot,omitzero"`
	// SlotGeneration applies only while it names Slot.
	SlotGeneration slotGeneration `json:"slot_generation,omitzero"`
	// IsShared is set once a second connection uses Slot.
	IsShared bool `json:"shared,omitempty"`
	// IsSplit is set once a connection has stayed on the cheap tier without the token, until Member.EndSplit.
	IsSplit bool `json:"split,omitempty"`
	// Anchor is the connection of a split visit that no replay can move to another's slot, or severalWriters.
	Anchor      string      `json:"anchor,omitempty"`
	JointReplay JointReplay `json:"joint_replay,omitzero"`
	// Writer is the session that may have written in a slot what its copy lacks, or severalWriters.
	Writer string `json:"writer,omitempty"`
	Pin    Pin    `json:"pin,omitzero"`
	// MissingSlot, which is set only without a Slot, has all confirmed writes. Its
	// agent has reported it gone, but a host that starts again may list it.
	MissingSlot Slot `json:"missing_slot,omitzero"`
	// Moves lists the sessions that last changed their proxy, the latest first.
	Moves [8]sessionEpoch `json:"moves,omitzero"`
}

// sessionEpoch identifies one proxy's ownership of a session.
type sessionEpoch struct {
	SessionID string `json:"session_id,omitempty"`
	Epoch     uint32 `json:"epoch,omitempty"`
}

const severalWriters = "*"

// HasSlot reports whether the visit has a slot.
func (s State) HasSlot() bool { return s.Slot != Slot{} }

// IsWritten reports whether the visit has writes that its log lacks.
func (s State) IsWritten() bool { return s.IsDirty() || s.HasArchive() }

// HasWriter reports whether the state covers writes of sessionID.
func (s State) HasWriter(sessionID string) bool {
	return s.Writer == sessionID || s.Writer == severalWriters
}

// HasOtherWriter reports whether a session other than sessionID may have written.
func (s State) HasOtherWriter(sessionID string) bool { return s.IsDirty() && s.Writer != sessionID }

// isFenced reports whether the session has moved to a later owner.
func (s State) isFenced(owner sessionEpoch) bool {
	return slices.ContainsFunc(s.Moves[:], func(move sessionEpoch) bool { return move.SessionID == owner.SessionID && move.Epoch > owner.Epoch })
}

func (s *State) addMove(owner sessionEpoch) {
	moveToFront(s.Moves[:], owner, func(move sessionEpoch) bool { return move.SessionID == owner.SessionID })
}

func (s *State) addWriter(sessionID string) {
	if s.HasOtherWriter(sessionID) {
		sessionID = severalWriters
	}
	s.Writer = sessionID
}

// ballot orders the proposals of a State.
type ballot struct {
	// Number exceeds those that its proposer has seen. It is also at least the Unix
	// time in milliseconds, which matters only against an earlier, expired visit.
	Number   int64  `json:"number"`
	Proposer uint64 `json:"proposer"`
	// Step counts the proposals that have used one promise.
	Step int `json:"step,omitempty"`
}

func (b ballot) isAbove(other ballot) bool {
	return cmp.Or(cmp.Compare(b.Number, other.Number), cmp.Compare(b.Proposer, other.Proposer), cmp.Compare(b.Step, other.Step)) > 0
}

func getHigherBallot(a, b ballot) ballot {
	if b.isAbove(a) {
		return b
	}
	return a
}

// Record is what an owner stores. Copies converge in any order of merging.
type Record struct {
	State
	Ballot ballot `json:"ballot,omitzero"`
	// Attempts is sorted and immutable.
	Attempts []Attempt `json:"attempts,omitempty"`
}

func (r Record) hasState() bool { return r.Ballot != ballot{} }

func (r Record) withoutState() Record { return Record{Attempts: r.Attempts} }

func (r Record) isEqual(other Record) bool {
	return r.Ballot == other.Ballot && slices.Equal(r.Attempts, other.Attempts)
}

func mergeRecords(a, b Record) Record {
	if b.Ballot.isAbove(a.Ballot) {
		a, b = b, a
	}
	a.Attempts = mergeAttempts(a.Attempts, b.Attempts)
	return a
}

// intent is a member's interest in the token.
type intent uint8

const (
	// intentReserve is the initial intent. The only member of a visit without a
	// state gets the token at once, so that its login waits for no round trip.
	intentReserve intent = iota
	intentNone
	// intentAcquire asks for the token, unless the visit has a slot.
	intentAcquire
	// intentHold asks for the token for a session that runs on the cheap tier.
	intentHold
)

// request is the state of a member. Each one replaces the previous one.
type request struct {
	Sequence int
	// ReleaseSequence is that of the latest intentNone, which may not have been sent.
	ReleaseSequence int
	Intent          intent
	Epoch           uint32
	OwnersEpoch     Epoch
	// KeepsVisit suspends the expiry of the visit.
	KeepsVisit bool
	// HasLackedQuorum postpones it for a session that has had to wait for failed or recovering owners.
	HasLackedQuorum bool
	// UsedSlot is where the member's session has a lease.
	UsedSlot Slot
	// HasLeft tells the end of a keeper of blobs from a failure of its link.
	HasLeft bool
	// Promise asks the owner to accept no lower ballot.
	Promise ballot
	Record  Record
	Guess   *guess
	// FreedBlobs has the ids of blobs to which no later state can refer.
	FreedBlobs []uint64
}

// view is an owner's state after the member's request with Sequence.
type view struct {
	Sequence int
	Promise  ballot
	Record   Record
	HasToken bool
	// IsContended tells the holder that another member asks for the token.
	IsContended bool
	// IsLocked is set while another member holds the token, or may yet publish its writes.
	IsLocked bool
	// IsWriterConnected is set while the session that may replace the visit's slot is a member.
	IsWriterConnected bool
	// IsSlotUsed is set while a member has a lease in the visit's slot.
	IsSlotUsed bool
	// IsAlone tells the holder of a split visit's token that no other session is a member.
	IsAlone bool
	// IsUnaccepted is set if the owner may have got Record after a higher promise, by a repair.
	IsUnaccepted bool
	// RemainingBytes is the size of the further deltas that the owner has space for.
	RemainingBytes int64
	Recovery       recovery
	// ErasureID identifies a start without files. It has waitingFlag while that owner waits for the records of the proxies.
	ErasureID uint64
	// JoinEpoch was the owner's when the member joined.
	JoinEpoch Epoch
	// IsUnwatched asks the member's proxy for repairs.
	IsUnwatched bool
}

// encodeMessage has no schema, since all nodes of a link version have the same types.
func encodeMessage[T request | view](value *T) (protocol.Message, error) {
	const usualSize = 768
	data, err := snapshot.Codec{}.Append(make([]byte, 0, usualSize), value)
	return protocol.Message{Data: data}, err
}
