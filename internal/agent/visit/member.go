package visit

import (
	"context"
	"slices"
	"sync"

	"decoysplice/internal/protocol"
)

// Member is one connection of a visit. It is safe for concurrent use.
type Member struct {
	client       *Client
	binding      protocol.Binding
	handleChange func()
	// ctx ends with Leave.
	ctx    context.Context
	cancel context.CancelFunc

	// mutex also guards the ownerLinks.
	mutex   sync.Mutex
	changed sync.Cond
	owners  []*ownerLink // in rendezvous order
	intent  intent
	record  Record
	status  Status
}

// Status is what a member knows about its visit.
type Status struct {
	Record
	// IsContended is set while the member holds the token and another asks for it.
	IsContended bool
	// IsLocked is set while another member holds the token of a split visit.
	IsLocked bool
}

// GetStatus does no I/O.
func (m *Member) GetStatus() Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.status
}

// Enter blocks until no other connection of the visit holds the token, and returns
// ErrLocked if one does when ctx ends. If the result has a slot, the session must
// attach to it. Otherwise the member holds the token until Release.
func (m *Member) Enter(ctx context.Context) (Record, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.intent = intentAcquire
	m.synchronizeLocked()
	m.waitUntilLocked(ctx, func() bool { return m.findBlockingOwnerLocked() == len(m.owners) && m.hasAnswerLocked() })
	defer m.synchronizeLocked()
	if ctx.Err() != nil && slices.ContainsFunc(m.owners, (*ownerLink).isLocked) {
		m.intent = intentNone
		return Record{}, ErrLocked
	}
	m.intent = intentHold
	if m.record.HasSlot() {
		m.intent, m.record.IsShared = intentNone, true
	}
	return m.record, nil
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

// ReplaceSlot makes next the visit's slot if that is previous or none. Either
// can be the zero Slot.
func (m *Member) ReplaceSlot(previous, next Slot) {
	m.update(func() {
		if m.record.Slot != next && (m.record.Slot == previous || !m.record.HasSlot()) {
			m.record.Version++
			m.record.Slot, m.record.IsShared = next, false
		}
	})
}

// Hold asks for the token without waiting, for a session that already runs on the cheap tier.
func (m *Member) Hold() { m.update(func() { m.intent = intentHold }) }

// MarkShared reports that the member uses the slot of another.
func (m *Member) MarkShared() { m.update(func() { m.record.IsShared = m.record.HasSlot() }) }

// MarkSplit precedes the Release of a member that stays on the cheap tier.
func (m *Member) MarkSplit() { m.update(func() { m.record.IsSplit = true }) }

// MarkWritten reports that the member may change the state of a split visit.
func (m *Member) MarkWritten() {
	m.update(func() { m.record.Writer = mergeWriters(m.record.Writer, m.binding.SessionID) })
}

// WithdrawSlot is Hold for a member with a write that the visit's slot lacks.
func (m *Member) WithdrawSlot() {
	m.update(func() {
		m.record.Version++
		m.intent, m.record.Slot, m.record.IsShared, m.record.MinimumVersion = intentHold, Slot{}, false, m.record.Version
	})
}

// Release passes the token on.
func (m *Member) Release() { m.update(func() { m.intent = intentNone }) }

// Leave ends the membership once the owners have been sent the last change. It
// does not block.
func (m *Member) Leave() {
	m.client.members.Delete(m)
	m.update(m.cancel)
}

func (m *Member) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	m.synchronizeLocked()
}

// synchronizeLocked propagates a change to the owners, to Enter and to handleChange.
func (m *Member) synchronizeLocked() {
	status := Status{Record: m.record, IsLocked: m.record.IsSplit && slices.ContainsFunc(m.owners, (*ownerLink).isLocked)}
	blockingIndex := m.findBlockingOwnerLocked()
	for index, owner := range m.owners {
		isContended := owner.isCurrent() && owner.view.IsContended
		switch {
		case m.intent == intentReserve, m.intent == intentAcquire && index > blockingIndex:
			// Keeping a token that was not acquired in order could deadlock.
			if isContended {
				owner.setIntent(intentNone)
			}
		default:
			owner.setIntent(m.intent)
		}
		status.IsContended = status.IsContended || isContended && m.intent == intentHold
		owner.startWriterLocked()
	}
	m.changed.Broadcast()
	if (!status.isEqual(m.status.Record) || status.IsContended != m.status.IsContended || status.IsLocked != m.status.IsLocked) && m.ctx.Err() == nil {
		m.status = status
		go m.handleChange()
	}
}

// findBlockingOwnerLocked returns the index of the first owner for which Enter
// must wait, or len(m.owners).
func (m *Member) findBlockingOwnerLocked() int {
	for index, owner := range m.owners {
		isPassed := owner.isCurrent() && (owner.view.HasToken || m.record.HasSlot() && owner.view.Record.Slot == m.record.Slot && !owner.view.IsLocked)
		if !isPassed && !owner.isUnavailable() {
			return index
		}
	}
	return len(m.owners)
}

// hasAnswerLocked is false while only silent owners could know the visit.
func (m *Member) hasAnswerLocked() bool {
	silentCount := 0
	for _, owner := range m.owners {
		switch {
		case owner.isCurrent():
			return silentCount < ownerCount
		case !owner.hasExited:
			silentCount++
		}
	}
	return silentCount == 0
}

// joinOwnersLocked adds links until ownerCount agents of each inventory are available.
func (m *Member) joinOwnersLocked() {
	for _, agents := range *m.client.inventories.Load() {
		if agents.isExpired() || m.ctx.Err() != nil {
			continue
		}
		availableCount := 0
		for _, agent := range agents.rankAgents(NewKey(m.binding)) {
			if availableCount == ownerCount {
				break
			}
			index, found := slices.BinarySearchFunc(m.owners, agent, func(owner *ownerLink, agent candidate) int {
				return compareCandidates(owner.candidate, agent)
			})
			if !found {
				m.owners = slices.Insert(m.owners, index, startOwnerLinkLocked(m, agent))
			}
			if !m.owners[index].isUnavailable() {
				availableCount++
			}
		}
	}
}
