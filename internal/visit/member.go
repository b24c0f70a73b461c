package visit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/protocol"
)

// leaveTimeout bounds the wait for the last changes of a member that has left.
const leaveTimeout = time.Minute

// Member is one connection of a visit. It is safe for concurrent use. Its methods
// that change the State do not block, and have no effect if their conditions no
// longer hold at the owners.
type Member struct {
	client       *Client
	binding      protocol.Binding
	handleChange func(*Member)
	// ctx ends with the membership.
	ctx    context.Context
	cancel context.CancelFunc

	// mutex also guards the ownerLinks.
	mutex       sync.Mutex
	changed     sync.Cond
	session     sessionEpoch
	identity    Identity
	owners      []*ownerLink // in rendezvous order
	groups      []ownerGroup
	ownersEpoch Epoch
	intent      intent
	record      Record
	proposal    proposal
	status      Status
	// committed is the latest state that a majority of the owners is known to have accepted.
	committed State
	appends   appendQueue
	usedSlot  Slot
	// holderFailures counts the failed calls by the owner's name.
	holderFailures       map[string]int
	ownersRemainingBytes int64
	logCheck             sync.Once
	// owesRelease is set while a release of the token waits for the pending changes.
	owesRelease                         bool
	keepsVisit, needsAllOwners, hasLeft bool
	isCarryScheduled, hasLackedQuorum   bool
	// hasEarlyConfirmation is set from a RequireConfirmation until the next ConfirmSlot.
	hasEarlyConfirmation bool
}

// Status is what a member knows about its visit.
type Status struct {
	// State includes the member's pending changes, except that Version is committed.
	State
	// IsPending is set until a majority of the owners has decided on those.
	IsPending bool
	// HasQuorum is set while a majority reports the changes of other members.
	HasQuorum bool
	// IsFenced is set once the session has moved to another proxy.
	IsFenced bool
	// HasToken is set while a majority confirms that the member holds the token. Version then has every confirmed write.
	HasToken bool
	// IsContended is set while the member holds the token and another asks for it.
	IsContended bool
	// IsAlone is set while the member holds the token of a split visit that has no slot and no other session.
	IsAlone bool
	// IsWriterConnected is set while the session that may replace the visit's slot by a replay is a member.
	IsWriterConnected bool
	// IsSlotUsed is set while a member has a lease in the visit's slot.
	IsSlotUsed bool
	// AppendedVersion is that of the member's latest committed delta.
	AppendedVersion uint64
	// AppendErr, such as ErrConflict or ErrFull, is why all later deltas are dropped. The first of them may still commit.
	AppendErr error
	// QueuedBytes is the size of the member's uncommitted deltas.
	QueuedBytes int
	// RemainingBytes is the size of the further deltas that an emulator may report. The owners accept somewhat more.
	RemainingBytes uint64
}

// GetStatus does no I/O.
func (m *Member) GetStatus() Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.status
}

// Enter blocks until no other connection of the visit holds the token, and returns
// ErrLocked or ErrNoQuorum if ctx ends first. If the result has a slot, the session
// must attach to it. Otherwise the result is committed, and the member holds the token until
// Release. It keeps the visit unless that has blobs, which may be lost.
func (m *Member) Enter(ctx context.Context) (State, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.intent = intentAcquire
	if m.record.hasState() {
		m.refreshViewsLocked()
	}
	m.synchronizeLocked()
	isPassed := func() bool { return !m.isPendingLocked() && m.hasQuorumLocked((*ownerLink).isPassed) }
	hasQuorum := func() bool { return isPassed() && (m.record.HasSlot() || m.isCommittedLocked()) }
	for isDone := false; !isDone; {
		m.waitUntilLocked(ctx, func() bool { return m.findBlockingOwnerLocked() == len(m.owners) && isPassed() })
		if isDone = ctx.Err() != nil || hasQuorum(); !isDone {
			_, err := m.readCommittedStateLocked(ctx) // It completes or discards the last holder's change.
			isDone = err != nil
		}
	}
	defer m.synchronizeLocked()
	m.intent = intentNone
	switch {
	case ctx.Err() != nil && slices.ContainsFunc(m.owners, (*ownerLink).isLocked):
		return State{}, ErrLocked
	case !hasQuorum():
		return State{}, ErrNoQuorum
	case m.record.HasSlot():
	case m.record.HasOtherWriter(m.session.SessionID):
		return State{}, ErrLost
	default:
		m.intent, m.keepsVisit = intentHold, m.keepsVisit || !m.record.hasBlobs() && !m.record.Pin.HasOtherWriter(m.session.SessionID)
	}
	return m.record.State, nil
}

func (m *Member) waitUntilLocked(ctx context.Context, isDone func() bool) {
	if isDone() {
		return
	}
	defer context.AfterFunc(ctx, func() { m.update(func() {}) })()
	for ctx.Err() == nil && !isDone() {
		m.changed.Wait()
	}
}

// KeepVisit keeps the visit from expiring until Leave. A connection calls it once
// it knows that the visit's machine exists.
func (m *Member) KeepVisit() { m.update(func() { m.keepsVisit = !m.isObserver() }) }

func (m *Member) isObserver() bool { return m.binding.SessionID == "" }

// isPendingLocked reports whether a change or a delta is undecided.
func (m *Member) isPendingLocked() bool { return m.proposal.isPending() || m.appends.isRunning }

// Resume is KeepVisit for a session that has moved, and whose former owners cannot change the visit's slot.
func (m *Member) Resume(epoch uint32) {
	m.update(func() { m.session.Epoch, m.keepsVisit = epoch, true })
}

// Fence keeps the visit, and ends the effect of the session's owners below epoch on it.
func (m *Member) Fence(epoch uint32) {
	m.update(func() {
		m.session.Epoch, m.keepsVisit = epoch, true
		m.proposeLocked(func(state *State) { state.addMove(m.session) })
	})
}

// WaitForChanges returns the state once a majority of the owners has decided on the
// member's changes. It fails if the session has a later owner.
func (m *Member) WaitForChanges(ctx context.Context) (State, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitUntilLocked(ctx, func() bool { return !m.status.IsPending })
	switch {
	case m.status.IsPending:
		return State{}, ErrNoQuorum
	case m.status.IsFenced:
		return State{}, errors.New("the session has moved to another proxy")
	}
	return m.status.State, nil
}

// CanPublish is false if another session has written, or uses the visit's slot.
func (s State) CanPublish(sessionID string) bool {
	return !s.HasOtherWriter(sessionID) && (!s.HasSlot() || s.Slot.SessionID == sessionID && !s.IsShared)
}

// RemoveSlot reports that previous cannot be used. It reports false, and changes
// nothing, if the visit can neither start over nor expect another slot of its writer.
func (m *Member) RemoveSlot(previous Slot, isDestroyed bool) (isRecoverable bool) {
	m.update(func() {
		isReplaceable := isDestroyed && m.isWriterConnectedLocked()
		if isRecoverable = isReplaceable || m.record.Slot != previous || !m.record.IsWritten(); !isRecoverable {
			return
		}
		m.proposeLocked(func(state *State) {
			if state.Slot == previous && (isDestroyed || !state.IsWritten()) {
				state.Slot, state.IsShared = Slot{}, false
				if state.IsWritten() {
					state.MissingSlot = previous
				}
			}
		})
	})
	return isRecoverable
}

func (m *Member) isWriterConnectedLocked() bool {
	return slices.ContainsFunc(m.owners, func(owner *ownerLink) bool { return owner.view != nil && owner.view.IsWriterConnected })
}

// RestoreSlot undoes RemoveSlot, unless the writer has set another slot since.
func (m *Member) RestoreSlot(found Slot) {
	m.propose(func(state *State) {
		if state.MissingSlot == found {
			state.Slot, state.MissingSlot = found, Slot{}
		}
	})
}

// Hold asks for the token without waiting, for a session that already runs on the cheap tier.
func (m *Member) Hold() { m.update(func() { m.intent, m.owesRelease = intentHold, false }) }

// MarkShared reports that used is no longer private to the session that has published it.
func (m *Member) MarkShared(used Slot) {
	m.propose(func(state *State) { state.IsShared = state.IsShared || state.Slot == used })
}

func (m *Member) isAloneLocked() bool {
	return m.record.IsSplit && !m.record.HasSlot() && m.intent == intentHold &&
		m.hasQuorumLocked(func(owner *ownerLink) bool { return owner.isPassed() && owner.view.IsAlone })
}

// Release passes the token on, after the pending changes.
func (m *Member) Release() { m.update(func() { m.intent, m.owesRelease = intentNone, true }) }

// Leave ends the membership after the pending changes. It does not block.
func (m *Member) Leave() {
	m.update(func() {
		m.hasLeft, m.proposal.isHeld = true, false
		if m.hasUnsavedChangesLocked() {
			time.AfterFunc(leaveTimeout, func() { m.update(m.cancel) })
		}
	})
}

// hasUnsavedChangesLocked reports whether an available owner lacks the member's last change.
func (m *Member) hasUnsavedChangesLocked() bool {
	return m.isPendingLocked() || m.needsAllOwners && slices.ContainsFunc(m.owners, func(owner *ownerLink) bool {
		return owner.isAvailable() && (!owner.isAcknowledged() || owner.hasUnsentChange())
	})
}

// Done returns a channel that is closed at the end of the membership.
func (m *Member) Done() <-chan struct{} { return m.ctx.Done() }

// GetBinding returns the argument of Client.Join.
func (m *Member) GetBinding() protocol.Binding { return m.binding }

func (m *Member) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	m.synchronizeLocked()
}

// synchronizeLocked propagates a change to the owners, to Enter and to handleChange.
func (m *Member) synchronizeLocked() {
	m.mergeViewsLocked()
	if m.record.State != m.committed && m.isCommittedLocked() {
		m.committed = m.record.State
	}
	m.keepLogLocked()
	hasToken := m.intent == intentHold && m.hasQuorumLocked(func(owner *ownerLink) bool { return owner.isPassed() && owner.view.HasToken })
	if hasToken && m.record.Version != m.committed.Version && !m.appends.isRunning {
		if hasToken = false; !m.proposal.isPending() {
			m.proposeLocked(func(*State) {}) // It completes or discards the last holder's append.
		}
	}
	m.advanceProposalLocked()
	if m.hasLeft && !m.hasUnsavedChangesLocked() {
		m.cancel()
	}
	m.sendIntentsLocked()
	status := Status{
		State: m.predictStateLocked(), IsPending: m.isPendingLocked(), IsFenced: m.record.isFenced(m.session),
		HasQuorum:   m.hasQuorumLocked((*ownerLink).isAvailable),
		IsContended: m.intent == intentHold && slices.ContainsFunc(m.owners, (*ownerLink).isContended),
		IsAlone:     m.isAloneLocked(),
		HasToken:    hasToken, IsWriterConnected: m.isWriterConnectedLocked(), IsSlotUsed: m.isSlotUsedLocked(),
		AppendedVersion: m.appends.appendedVersion, AppendErr: m.appends.err, QueuedBytes: m.appends.queuedBytes, RemainingBytes: m.getRemainingBytesLocked(),
	}
	status.Version = m.committed.Version
	if !status.HasQuorum && !m.keepsVisit && !m.isObserver() && m.record.hasState() && slices.ContainsFunc(m.owners, (*ownerLink).isDown) {
		m.hasLackedQuorum = true
	}
	if m.hasOtherIdentityLocked() {
		m.appends.err = ErrOtherIdentity
		status.HasQuorum, status.HasToken, status.AppendErr = false, false, ErrOtherIdentity
	}
	for _, owner := range m.owners {
		owner.startWriterLocked()
	}
	m.scheduleCarryLocked()
	m.changed.Broadcast()
	if status != m.status && !m.hasLeft {
		m.client.StartTask(func() { m.handleChange(m) })
	}
	m.status = status
}

// mergeViewsLocked lets a member that does not keep the visit see its expiry.
func (m *Member) mergeViewsLocked() {
	if !m.keepsVisit && m.proposal.phase != phaseAccepting {
		m.record = m.record.withoutState()
	}
	for _, owner := range m.owners {
		if owner.view != nil && !m.record.isEqual(owner.view.Record) {
			m.record = mergeRecords(m.record, owner.view.Record)
		}
	}
}

func (m *Member) sendIntentsLocked() {
	if m.owesRelease {
		if m.isPendingLocked() {
			return
		}
		m.owesRelease = false
		for _, owner := range m.owners {
			owner.setIntent(intentNone)
		}
	}
	blockingIndex := m.findBlockingOwnerLocked()
	for index, owner := range m.owners {
		switch {
		case m.intent == intentReserve, m.intent == intentAcquire && index > blockingIndex:
			// Keeping a token that was not acquired in order could deadlock.
			if owner.isContended() {
				owner.setIntent(intentNone)
			}
		default:
			owner.setIntent(m.intent)
		}
	}
}

// findBlockingOwnerLocked returns the index of the first owner for which Enter
// must wait, or len(m.owners).
func (m *Member) findBlockingOwnerLocked() int {
	for index, owner := range m.owners {
		// An owner that has missed a slot's removal grants no token, and a later promise keeps it from learning that record.
		keepsRemovedSlot := owner.view != nil && owner.view.Record.HasSlot() && !m.record.HasSlot() && owner.view.Promise.isAbove(m.record.Ballot)
		if owner.isAvailable() && !owner.isPassed() && !keepsRemovedSlot {
			return index
		}
	}
	return len(m.owners)
}
