package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/agent/visit"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/s7comm"
	"decoysplice/internal/protocol/smtp"
	"decoysplice/internal/proxy/pool"
	"decoysplice/internal/proxy/session"
)

// visitTrigger hands off a session whose visit has a second connection.
var visitTrigger = &rules.Trigger{Rule: "visit", HoldTimeout: rules.DefaultHoldTimeout}

// visitPhase is a session's use of its visit's token.
type visitPhase int

const (
	// visitReleased is also the phase of a session that has no visit.
	visitReleased visitPhase = iota
	visitHolding
	// visitYielding hands the session off for a connection that waits.
	visitYielding
	// visitCopying suspends the session while copyWrites runs.
	visitCopying
)

// visitState connects a session to its visit. Once the relay exists, its mutex
// guards the fields other than member.
type visitState struct {
	member                     *visit.Member // nil if the connection is its own visit
	phase                      visitPhase
	isAcquiring, hasRetryTimer bool
	// yieldStartTime is when the latest connection began to wait for the token.
	yieldStartTime time.Time
	// slotVersion is the visit.Record.Version of the slot that a full primary uses.
	slotVersion int
	// slot is the slot that the session has published.
	slot visit.Slot
	// sharedSlot is the latest slot of which the machine was told. nextLegSlot is
	// where its last full leg opens.
	sharedSlot, nextLegSlot visit.Slot
	// lease is that of the first leg, if the session starts in the visit's slot. It is immutable.
	lease *pool.Lease
	// queryCount gives the legs of account queries negative numbers.
	queryCount int
	copier     copierState
}

func (s *server) dialVisitOwner(ctx context.Context, agentName string, binding protocol.Binding) (protocol.Conn, error) {
	leg, err := s.decoys.OpenOnAgent(ctx, agentName, link.OpenRequest{Binding: binding, JoinsVisit: true, Replaceable: true})
	if errors.Is(err, pool.ErrUnreachable) {
		return nil, visit.ErrOwnerSilent
	}
	return leg, err
}

func (s *server) setVisitOwners(deployment *config.Deployment) {
	var names []string
	for _, agent := range deployment.Agents {
		names = append(names, agent.Name)
	}
	s.visits.SetAgents(names, deployment.ReturnTTL)
}

// getVisitTimeout bounds the wait for a silent agent, and for another connection
// that is saving its writes.
func (c *connection) getVisitTimeout() time.Duration {
	const closeAndCopyTime = 20 * time.Second
	return c.settings.deployment.Sessions.LeaseGracePeriod + closeAndCopyTime
}

// sharesMachine is false for SMTP, whose connections cannot read each other's writes.
func (c *connection) sharesMachine() bool {
	return c.settings.deployment.ReturnTTL > 0 && c.binding.Protocol != smtp.Name
}

// waitForFirstRequest takes the place of a login in the industrial protocols, so
// that a silent connection costs its visit no slot. It fails if none arrives.
func (c *connection) waitForFirstRequest() error {
	if !c.sharesMachine() || c.binding.Protocol != modbus.Name && c.binding.Protocol != s7comm.Name {
		return nil
	}
	raw, err := c.tcp.SyscallConn()
	if err != nil {
		return err
	}
	// MSG_PEEK would share its offset with the ACK gate.
	var length int
	waitErr := raw.Read(func(fd uintptr) bool {
		isOpen := c.getTCPInfo().State == unix.BPF_TCP_ESTABLISHED
		length, err = unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		return length > 0 || err != nil || !isOpen
	})
	if length > 0 {
		return nil
	}
	return cmp.Or(waitErr, err, io.EOF)
}

// joinVisit contacts the visit's owners without waiting for them.
func (c *connection) joinVisit() {
	if c.sharesMachine() {
		c.visit.member = c.server.visits.Join(c.binding, c.handleVisitChange)
	}
}

func (c *connection) leaveVisit() {
	if c.visit.member != nil && !c.visit.copier.isDetached {
		c.visit.member.Leave()
	}
}

// enterVisit follows the login. It opens a lease in the visit's slot, or else
// acquires the token that lets the session start on the cheap tier.
func (c *connection) enterVisit() error {
	for c.sharesMachine() {
		ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
		record, err := c.visit.member.Enter(ctx)
		cancel()
		if err != nil {
			c.server.metrics.rejections.Increment("decoy")
			return err
		}
		if !record.HasSlot() {
			c.visit.phase = visitHolding
			return nil
		}
		c.visit.slotVersion = record.Version
		c.visit.lease, err = c.openInSlot(pool.Request{Slot: record.Slot, Detachable: c.isDetachable()}, 0)
		if !errors.Is(err, visit.ErrSlotGone) {
			return err
		}
	}
	return nil
}

// resumeVisit replaces enterVisit for a cheap session that another proxy began.
func (c *connection) resumeVisit() {
	if c.sharesMachine() {
		c.visit.phase = visitHolding
		c.visit.member.Hold()
	}
}

// openInSlot removes request.Slot from the visit if it no longer exists.
func (c *connection) openInSlot(request pool.Request, legNumber int) (*pool.Lease, error) {
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	request.Binding = c.binding
	request.Binding.Leg = legNumber
	lease, err := c.server.decoys.OpenInSlot(ctx, request)
	if errors.Is(err, visit.ErrSlotGone) {
		c.Record(event.Refusal{Request: "visit", Detail: fmt.Sprintf("session %s on decoy %s: %v", request.Slot.SessionID, request.Slot.Decoy, err)})
		c.visit.member.ReplaceSlot(request.Slot, visit.Slot{})
	}
	return lease, err
}

// takeLegSlotLocked returns the zero Slot if a leg of tier needs a new one.
func (r *relay) takeLegSlotLocked(tier protocol.Tier) (slot visit.Slot) {
	if tier == protocol.Full && r.visit.nextLegSlot != slot {
		slot, r.visit.nextLegSlot = r.visit.nextLegSlot, slot
		r.visit.member.MarkShared()
	}
	return slot
}

func (e *effects) RetainLeg(id session.LegID) {
	(*relay)(e).publishSlotLocked(e.legs[id].lease, int(id))
}

// canPublishLocked is false if the visit's other connections use another slot.
func (r *relay) canPublishLocked() bool {
	status := r.visit.member.GetStatus()
	return !status.HasSlot() || status.Slot == r.visit.slot && !status.IsShared
}

func (r *relay) publishSlotLocked(lease *pool.Lease, legNumber int) {
	next := visit.Slot{Decoy: lease.Decoy(), SessionID: r.binding.SessionID, Leg: legNumber}
	if next != r.visit.slot && r.canPublishLocked() {
		r.visit.member.ReplaceSlot(r.visit.slot, next)
		r.visit.slot, r.visit.slotVersion = next, r.visit.member.GetStatus().Version
	}
	switch {
	case next != r.visit.slot:
	case r.machine.IsEscalated():
		lease.RetainEscalated()
	default:
		lease.Retain()
	}
}
