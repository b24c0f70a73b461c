package transport

import (
	"errors"
	"fmt"
	"math"
	"time"

	"decoysplice/internal/capture/record"
)

// Status describes a capture node.
type Status struct {
	// Incarnation is random for each start of the process. It also changes when a longer
	// retention voids the copies that the node has confirmed.
	Incarnation uint64 `json:"incarnation"`
	// CaughtUp is true if every other node has confirmed that its batches have
	// two copies since this node started or last found damage.
	CaughtUp bool `json:"caught_up"`
	Retiring bool `json:"retiring"`
	// Drained is true if the node is retiring and two other machines hold
	// each of its batches.
	Drained bool `json:"drained"`
	// StartedPass numbers the latest repair pass. Since the start of pass
	// CleanPass, all batches stored before it were seen to have their copies.
	StartedPass uint64 `json:"started_pass"`
	CleanPass   uint64 `json:"clean_pass"`
	BatchCount  uint64 `json:"batch_count"`
	// UnderReplicatedCount is the number of batches that lacked a copy in the last pass.
	UnderReplicatedCount uint64 `json:"under_replicated_count"`
	// CorruptCount is the number of local copies that scrubbing has found corrupt.
	CorruptCount uint64 `json:"corrupt_count"`
	StoredBytes  int64  `json:"stored_bytes"`
	FreeBytes    int64  `json:"free_bytes"`
	// Pressure is as in Ack.
	Pressure uint8 `json:"pressure"`
	// Held is the subset of Request.Batches that the node has synced.
	Held record.BatchSet `json:"held,omitzero"`
	// Released is the subset that has expired, or whose loss an operator has accepted.
	Released record.BatchSet `json:"released,omitzero"`
	// Releases is the history of the batches, if it says more than Released.
	Releases record.ReleaseHistory `json:"releases,omitempty"`
	// Expired is the subset of Held that the node's current retention has deleted.
	Expired record.BatchSet `json:"expired,omitzero"`
	// IsAdopting is true while Held may lack batches that are in the archive.
	IsAdopting bool `json:"is_adopting,omitempty"`
	// LostCount is the number of batches that the node knows to have no copy left.
	LostCount uint64 `json:"lost_count,omitempty"`
	// AcceptanceTime is when an operator last accepted a loss, on any node that this one has heard of.
	AcceptanceTime time.Time `json:"acceptance_time,omitzero"`
	// HasFailedDisk is true while the disk fails writes or hangs. Its copies do not count then.
	HasFailedDisk bool `json:"has_failed_disk,omitempty"`
	// IsRetirementPending is true while the node checks Request.KeepsWritable.
	IsRetirementPending bool `json:"is_retirement_pending,omitempty"`
	// RecoveryAge is the time since a damaged batch last became readable again, or 0.
	RecoveryAge time.Duration `json:"recovery_age,omitempty"`
	// Receipt answers OperationExchangeReceipt.
	Receipt record.BatchSet `json:"receipt,omitzero"`
	// HasMore is true if another Status follows, with more of each set of batches.
	HasMore bool `json:"has_more,omitempty"`
}

// ErrLost reports records that have lost all their copies.
var ErrLost = errors.New("the capture log has lost records")

// NewLossError returns nil for a lostCount of 0, and otherwise wraps ErrLost.
func NewLossError(lostCount uint64) error {
	if lostCount == 0 {
		return nil
	}
	return fmt.Errorf("%w: at least %d batches have no copy left, so results may be incomplete; restore a disk, or run `decoysplice capture accept-loss`", ErrLost, lostCount)
}

// DescribeState summarizes the status in a word or two.
func (s Status) DescribeState() string {
	switch {
	case s.Drained:
		return "drained"
	case s.HasFailedDisk:
		return "disk failed"
	case s.Retiring:
		return "retiring"
	case s.Pressure == math.MaxUint8:
		return "full"
	case !s.CaughtUp:
		return "catching up"
	case s.Pressure > 0:
		return "low space"
	}
	return "ready"
}
