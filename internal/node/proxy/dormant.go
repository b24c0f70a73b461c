package proxy

import "decoysplice/internal/protocol"

func (c *connection) startsDormant() bool {
	return c.sharesMachine() && c.getDescriptor().VisitEntry == protocol.EntersAtFirstRequest
}

// activateSession enters the visit of a dormant session, at its first request.
func (r *relay) activateSession() error {
	r.mutex.Lock()
	r.waitUntilRunningLocked()
	if r.closeReason != "" {
		r.mutex.Unlock()
		return nil
	}
	r.owner.phase = ownerActivating
	r.mutex.Unlock()
	r.isDormant.Store(false)
	if err := r.enterVisit(); err != nil {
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
