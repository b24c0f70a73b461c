package proxy

import (
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
)

// Connections that overlap while no slot is free stay on separate emulators. Once one has
// written, the replay of another's reads may diverge, which closes that one. So a session
// without the token asks for it as soon as a slot is free, which moves both to that slot.

const reunionInterval, maximumReunionInterval = 250 * time.Millisecond, time.Minute

// reunionState is guarded by the relay's mutex.
type reunionState struct {
	hasTimer bool
	// retry and nextTime space the attempts that fail although a slot is reported as free.
	retry    backoff.Backoff
	nextTime time.Time
}

func (r *relay) scheduleReunionLocked() {
	if state := &r.visit.reunion; !state.hasTimer && r.closeReason == "" && !r.presumesWrites() && r.machine.CanRejoinVisit() {
		state.hasTimer = true
		time.AfterFunc(max(reunionInterval, time.Until(state.nextTime)), r.attemptReunion)
	}
}

func (r *relay) attemptReunion() {
	defer r.recoverPanic()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	v, state := &r.visit, &r.visit.reunion
	state.hasTimer = false
	status := v.member.GetStatus()
	if r.closeReason != "" || r.hasMoved.Load() || v.phase != visitReleased || v.isAcquiring || status.HasSlot() || status.IsWritten() || !r.machine.CanRejoinVisit() {
		return // The next step calls scheduleReunionLocked.
	}
	if r.owner.phase != ownerRunning || !status.HasQuorum || !r.server.decoys.HasFreeSlot(pool.Request{Tier: protocol.Full, Binding: r.binding}) {
		r.scheduleReunionLocked()
		return
	}
	state.retry.Minimum, state.retry.Maximum = yieldInterval, maximumReunionInterval
	state.nextTime, v.isAcquiring = time.Now().Add(state.retry.RecordFailure()), true
	go r.acquireToken()
}
