package link

import (
	"errors"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// ErrHostNotReady is the reason for a refusal while the decoy's host does not answer.
var ErrHostNotReady = errors.New("the host is not ready")

// ErrNeedsEviction is the reason for a refusal that a lower Protection would avoid.
var ErrNeedsEviction = errors.New("only an eviction would free a slot")

// Protection limits what a request may evict.
type Protection int

// Each value includes the lower ones.
const (
	ProtectNothing Protection = iota
	ProtectConnections
	// ProtectVisits applies to those that may have writes.
	ProtectVisits
)

// OpenRequest asks for a session on a decoy.
type OpenRequest struct {
	Decoy   string           `json:"decoy"`
	Binding protocol.Binding `json:"binding,omitzero"`
	// Speculative permits eviction until the leg is claimed.
	Speculative bool       `json:"speculative,omitempty"`
	Protection  Protection `json:"protection,omitempty"`
	// Returning asks for an existing slot instead of a new one.
	Returning bool `json:"returning,omitempty"`
	// Slot is that slot.
	Slot visit.Slot `json:"slot,omitzero"`
	// MinGeneration makes a host report that slot as gone if it has a lower RetainedSlot.Generation.
	MinGeneration uint64 `json:"min_generation,omitempty"`
	// RecordsChanges asks a bundled full machine for ChangeMessages. The visit has those up to ChangeSequence.
	RecordsChanges bool   `json:"records_changes,omitempty"`
	ChangeSequence uint64 `json:"change_sequence,omitempty"`
	// IsUrgent lets a snapshot delay busy sessions.
	IsUrgent bool `json:"urgent,omitempty"`
	// Transfer asks for that slot's snapshot, or for a new slot from one.
	Transfer Transfer `json:"transfer,omitempty"`
	// Ticket is that of the ArchiveJob on which SlotConfirmArchive or SlotFailArchive reports.
	Ticket uint64 `json:"ticket,omitempty"`
	// MinSpace accompanies SlotFailArchive if the owners have refused the snapshot. It is for ArchiveJob.MinSpace.
	MinSpace uint64 `json:"min_space,omitempty"`
	// AccountQuery asks that slot for one message, a JSON protocol.StoredAccount.
	AccountQuery *protocol.AccountQuery `json:"account_query,omitempty"`
	// HasWrites is set if Slot has a visit's writes.
	HasWrites bool `json:"has_writes,omitempty"`
	// JoinsVisit asks for a membership in the visit of Binding instead of a session.
	JoinsVisit bool `json:"joins_visit,omitempty"`
	// SlotAction asks for no session, but a change of Slot.
	SlotAction SlotAction `json:"slot_action,omitempty"`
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
	// ReturnTTL tells the decoy host how long the slot, once retained, outlives its agent.
	ReturnTTL time.Duration `json:"return_ttl,omitempty"`
	// Refresh is set by the agent in its request to a virtual machine.
	Refresh *Refresh `json:"refresh,omitempty"`
}

// SlotAction changes a retained slot.
type SlotAction string

const (
	// SlotRenew restarts the slot's expiry.
	SlotRenew SlotAction = "renew"
	// SlotRenewUnwritten also reports that the visit can start over on another machine.
	SlotRenewUnwritten SlotAction = "renew_unwritten"
	// SlotDiscard destroys a slot that its visit has replaced.
	SlotDiscard SlotAction = "discard"
	// SlotConfirmArchive reports that the visit needs no snapshot of the slot's present state.
	SlotConfirmArchive SlotAction = "confirm_archive"
	// SlotFailArchive reports that a snapshot could not be taken or stored.
	SlotFailArchive SlotAction = "fail_archive"
)

// RetainedSlotBatchSize keeps FrameRetainedSlots within the size of a frame.
const RetainedSlotBatchSize = 2048

// RetainedSlot describes a slot to an agent that has not created it.
type RetainedSlot struct {
	ID   uint64     `json:"id"`
	Name visit.Slot `json:"name"`
	Key  visit.Key  `json:"key"`
	// IsSuspended is set if the slot is on disk.
	IsSuspended bool `json:"suspended,omitempty"`
	// Generation rises whenever the files that the host has stored for the slot become outdated.
	Generation uint64 `json:"generation,omitempty"`
}

// Pressure says how short of resources the machine of a decoy host is.
type Pressure int

// Each value includes the lower ones.
const (
	PressureNone Pressure = iota
	// PressureHigh makes the agent suspend departed visits.
	PressureHigh
	// PressureCritical makes it treat the host's full machines as being at their session limits.
	PressureCritical
)

// Utilization is a decoy host's report to its agent.
type Utilization struct {
	CPUPercent int `json:"cpu"`
	// HasSpareResources lets departed visits exceed the session limits of the host's decoys.
	HasSpareResources bool `json:"spare_resources,omitempty"`
	// Pressure applies even below those limits.
	Pressure Pressure `json:"pressure,omitempty"`
	// CanSuspend is set if the host accepts FrameSuspend.
	CanSuspend bool `json:"suspends,omitempty"`
	// CanShutDown is set if it also accepts FrameForceSuspend.
	CanShutDown bool `json:"shuts_down,omitempty"`
	// AcceptsReturnTTL is set if the host accepts FrameReturnTTL.
	AcceptsReturnTTL bool `json:"accepts_return_ttl,omitempty"`
	// DiskFailure says why the host cannot save slots.
	DiskFailure string `json:"disk_failure,omitempty"`
}

// Refresh is what a machine lacks after it has been reverted to a snapshot.
type Refresh struct {
	Time    time.Time `json:"time"`
	Entropy string    `json:"entropy"`
}

// GetNewSlotName returns the name of the slot that the request creates unless it is Returning.
func (r OpenRequest) GetNewSlotName() visit.Slot {
	return visit.Slot{Decoy: r.Decoy, SessionID: r.Binding.SessionID, Leg: r.Binding.Leg}
}

// isDeferrable reports whether no attacker waits for the leg until it is claimed.
// A voter is speculative too, but its replies have a deadline.
func (r OpenRequest) isDeferrable() bool { return r.Speculative && !r.Replaceable }

// Status is an agent's report to a proxy.
type Status struct {
	// Loads has an entry for each decoy that accepts sessions.
	Loads map[string]Load `json:"loads"`
}

// Load is the occupancy of a decoy.
type Load struct {
	SessionCount int `json:"sessions,omitempty"`
	// ClaimedCount counts the sessions that cannot be evicted.
	ClaimedCount int `json:"claimed,omitempty"`
	// IdleCount counts the retained slots that have no session.
	IdleCount int `json:"idle,omitempty"`
	// ExtraSlotCount is the number of slots beyond the session limit that idle ones may take.
	ExtraSlotCount int `json:"extra_slots,omitempty"`
	// HasExpendableSlot is set if all slots are taken, and one can yield without losing writes.
	HasExpendableSlot bool `json:"expendable,omitempty"`
	// CPUPercent is the recent utilization of the machine of a bundled full decoy.
	CPUPercent int `json:"cpu,omitempty"`
	// Speed is measured only for a virtual machine.
	Speed Speed `json:"speed,omitzero"`
	// IsResetDue is set while a virtual machine drains or is being reset.
	IsResetDue bool `json:"reset_due,omitempty"`
}

// Speed holds the recent times that a machine took to open a session and to run a short command.
type Speed struct {
	OpenTime    time.Duration `json:"open,omitempty"`
	CommandTime time.Duration `json:"command,omitempty"`
}
