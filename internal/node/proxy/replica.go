package proxy

import (
	"context"
	"errors"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/node/proxy/standby"
)

func (s *server) newReplica(string) standby.Replica { return nil }

func (r *relay) transferSession(context.Context) error { return standby.ErrNoStandby }

// getLeaseEpoch leaves the odd numbers to an owner that takes its leases back.
func getLeaseEpoch(ownerEpoch uint32) uint32 { return 2 * ownerEpoch }

// dropSession ends a session that has another owner, without a record. That owner may
// not have reached the slot's agent yet, so the slot waits for it for one grace period.
func (c *connection) dropSession() {
	c.keepsSlot.Store(true)
	c.abandonSession()
}

func (c *connection) abandonSession() {
	c.hasMoved.Store(true)
	c.socket.Abandon()
	c.abortSession(errors.New("moved"))
}

func (c *connection) getSessionID() record.SessionID {
	id, _ := record.Parse(c.binding.SessionID) // A connection has a valid one.
	return id
}
