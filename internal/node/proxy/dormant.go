package proxy

import (
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/s7comm"
)

// startsDormant is true in the industrial protocols. Their first request takes the
// place of a login, so that a silent connection costs its visit no slot.
func (c *connection) startsDormant() bool {
	return c.sharesMachine() && (c.binding.Protocol == modbus.Name || c.binding.Protocol == s7comm.Name)
}

// activateSession enters the visit of a dormant session, whose first request is the record with sequence.
func (r *relay) activateSession(sequence uint64) error {
	r.mutex.Lock()
	for r.owner.phase != ownerRunning && r.closeReason == "" {
		r.progress.Wait()
	}
	if r.closeReason != "" {
		r.mutex.Unlock()
		return nil
	}
	r.owner.phase = ownerInDoubt // Events and moves wait for the new machine.
	r.mutex.Unlock()
	r.isDormant.Store(false)
	err := r.invalidateDormantCheckpoint(sequence)
	if err == nil {
		err = r.enterVisit()
	}
	if err != nil {
		return err
	}
	r.mutex.Lock()
	if r.owner.phase = ownerRunning; r.closeReason == "" {
		r.createMachineLocked()
	} else if r.visit.lease != nil {
		r.visit.lease.Close()
	}
	r.progress.Broadcast()
	r.mutex.Unlock()
	r.handleVisitChange()
	return nil
}

// invalidateDormantCheckpoint keeps a takeover from running the first request a second time.
func (r *relay) invalidateDormantCheckpoint(sequence uint64) error {
	return r.socket.log.WaitDurable(r.socket.ctx, sequence)
}
