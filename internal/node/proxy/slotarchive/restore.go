package slotarchive

import (
	"context"
	"errors"
	"io"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/visit"
)

const (
	// A login whose slot is silent begins a restore after restoreDelay, and switches to it switchDelay after
	// it has connected, or after minSwitchDelay. A host that answers before then keeps the visit, with its running programs.
	restoreDelay, minSwitchDelay, switchDelay = 100 * time.Millisecond, 600 * time.Millisecond, time.Second
	// usedSwitchDelay applies instead if the slot has a connection, which the switch would close.
	usedSwitchDelay = 5 * time.Second
	// silencePollInterval spaces the checks of a host and of the visit's state.
	silencePollInterval = 50 * time.Millisecond
	// attemptLimit is the number of failed restores at which a login gives the archive up.
	attemptLimit = 3
)

// ErrNoHost is wrapped by an error of Targets.RestoreSlot if no host has tried the snapshot.
var ErrNoHost = errors.New("no host can restore the visit's archive now")

// Targets reaches the full hosts for one connection.
type Targets interface {
	// IsSilent reports whether the host of decoyName does not answer.
	IsSilent(decoyName string) bool
	// GetGracePeriod returns the silence that a host is expected to outlast.
	GetGracePeriod() time.Duration
	RestoreSlot(ctx context.Context, openSnapshot func() io.ReadCloser) (Candidate, error)
}

// Candidate is a restored slot that is not yet the visit's.
type Candidate interface {
	// IsComplete is false if a server stays down, so that only the former slot may have its rows.
	IsComplete() bool
	// Retain makes the slot outlive Close, and returns its name.
	Retain() visit.Slot
	// Promote makes the slot's reports count, after Close.
	Promote()
	// Discard undoes Retain, after Close.
	Discard()
	Close() error
}

// Restore gives a clean visit, whose slot is gone, a new one. After a success, the caller must read the
// visit's state again, since another connection may have been faster.
func Restore(ctx context.Context, member *visit.Member, targets Targets, basis visit.State) error {
	candidate, err := restoreArchive(ctx, member, targets, basis)
	if candidate != nil {
		switchSlot(ctx, member, candidate, basis)
	}
	return err
}

// ReplaceSilentSlot runs beside a login's open in awaited, until ctx ends. If it reports true,
// the login must give that open up, and read the visit's state again.
func ReplaceSilentSlot(ctx context.Context, member *visit.Member, targets Targets, awaited visit.Slot) (isReplaced bool, _ error) {
	startTime := time.Now()
	switchTime := startTime.Add(max(minSwitchDelay, switchDelay-time.Since(member.GetBinding().StartTime)))
	var candidate Candidate
	var basis visit.State
	for delay := restoreDelay; sleep.For(ctx, delay); delay = silencePollInterval {
		status := member.GetStatus()
		if status.HasQuorum && !status.IsPending && status.Slot != awaited {
			isReplaced = true
			break
		}
		switch {
		case !CanRestore(status) || !targets.IsSilent(awaited.Decoy):
		case candidate == nil:
			var err error
			basis = status.State
			if candidate, err = restoreArchive(ctx, member, targets, basis); err != nil {
				return false, err
			}
		case status.IsSlotUsed && time.Since(startTime) < usedSwitchDelay:
		case !candidate.IsComplete() && time.Since(startTime) < targets.GetGracePeriod():
		case !time.Now().Before(switchTime):
			switchSlot(ctx, member, candidate, basis)
			return true, nil
		}
	}
	if candidate != nil {
		candidate.Close()
	}
	return isReplaced, nil
}

// CanRestore reports whether the archive has all that the visit has seen, and a restore would not end the failover of its writer.
func CanRestore(status visit.Status) bool {
	return status.HasArchive() && !status.IsDirty() && !status.IsWriterConnected
}

// restoreArchive returns neither a candidate nor an error if the visit has changed since basis.
func restoreArchive(ctx context.Context, member *visit.Member, targets Targets, basis visit.State) (Candidate, error) {
	retry := backoff.Backoff{Minimum: silencePollInterval, Maximum: time.Second}
	for failureCount := 0; ; {
		candidate, err := targets.RestoreSlot(ctx, func() io.ReadCloser { return member.OpenArchive(ctx, basis) })
		if err == nil {
			return candidate, nil
		}
		if !errors.Is(err, ErrNoHost) {
			failureCount++
		}
		if status := member.GetStatus(); status.HasQuorum && (status.Slot != basis.Slot || !status.HasSameCopy(basis) || status.IsDirty()) {
			return nil, nil //nolint:nilnil // The caller reads the state again.
		}
		if failureCount == attemptLimit || !sleep.For(ctx, retry.RecordFailure()) {
			return nil, err
		}
	}
}

// switchSlot leaves a candidate to its expiry if the outcome is unknown.
func switchSlot(ctx context.Context, member *visit.Member, candidate Candidate, basis visit.State) {
	restored := candidate.Retain()
	member.SetRestoredSlot(restored, basis)
	state, err := member.WaitForChanges(ctx)
	if candidate.Close(); err == nil && state.Slot != restored && state.MissingSlot != restored {
		candidate.Discard()
	} else {
		candidate.Promote()
	}
}
