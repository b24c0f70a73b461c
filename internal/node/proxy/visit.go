package proxy

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/link"
	"decoysplice/internal/link/witness"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

var errSlotRemoved = errors.New("the visit continues without its slot")

// slotListDelay lets an agent that has restarted, or a host that has saved a slot, list it.
const slotListDelay = 2 * time.Second

// visitState connects a session to its visit. Once the relay exists, its mutex
// guards the fields that are neither atomic nor immutable.
type visitState struct {
	// listeners holds those of the target address of a new connection, if it has several protocols.
	listeners []protocol.Listener
	member    *visit.Member // nil if the connection is its own visit
	// commonProtocol, addressPersona and addressRole are those of the target address by the settings of a new connection.
	// commonProtocol is empty unless the session's protocol shares a slot with another.
	commonProtocol, addressPersona string
	addressRole                    *persona.Role
	// identity is what the session shows. It is final once the session has entered its visit.
	identity visit.Identity
	// protocolMember is nil unless member may be replaced by one in the visit of another protocol. It is in
	// the visit of the session's own protocol, which keeps its password guesses.
	protocolMember *visit.Member
	// ctx ends with the session, which may outlive its socket.
	ctx                   context.Context
	cancel                context.CancelFunc
	hasToken, isAcquiring bool
	// hasEntered is set once member is final.
	hasEntered bool
	// isPinPending is set until the owners have accepted pin, the latest request.
	pin          pinRequest
	isPinPending bool
	// The versions are those of the session's latest delta, of its latest write, and of the latest that is known to be stored.
	appendedVersion, writtenVersion, storedVersion uint64
	// slot is that of a full primary. isSlotPending is set until the owners have accepted it.
	slot          visit.Slot
	isSlotPending bool
	// mayHaveWritten is set if a full machine may answer an input that is not read-only.
	mayHaveWritten bool
	// isDirty is set once this proxy has called visit.Member.MarkDirty for slot, whose host numbers no changes.
	isDirty bool
	// isPrepared is set once this proxy has called visit.Member.PrepareChange for a handoff.
	isPrepared bool
	// hasLapsed is set if the session may have run a command without knowing the visit's state.
	hasLapsed bool
	renewer   slotRenewer
	// failoverCheckTime is how long the session's latest check took of whether it may still fail over.
	failoverCheckTime        time.Duration
	isFailoverCheckScheduled bool
	// followedSlot is the latest slot of which the machine was told. nextLegSlot is where its next full leg opens.
	followedSlot, nextLegSlot visit.Slot
	// lease is that of the first leg, if the session starts in the visit's slot. It is immutable.
	lease *pool.Lease
	// queryCount gives the legs of account queries negative numbers.
	queryCount int
	// loginErr is why the visit has closed the connection during its handshake.
	loginErr error
}

func (s *server) startVisits(ctx context.Context, credentials *pki.Credentials) {
	s.visits, s.visitWarnings.Interval = visit.NewClient(s.dialVisitOwner), 10*time.Second
	s.visits.StartTask = s.workers.Go
	s.visits.IsInInventory = func(name string) bool {
		_, found := s.settings.Load().nodes[name]
		return found
	}
	s.witnesses = witness.NewClient(ctx, credentials.ClientConfig, s.settings.Load().deployment.Sessions.LeaseGracePeriod)
}

func (s *server) dialVisitOwner(ctx context.Context, ownerName string, binding protocol.Binding) (protocol.Conn, error) {
	binding.Proxy = s.node.Name
	request := link.OpenRequest{Binding: binding, JoinsVisit: true, Replaceable: true}
	if node, found := s.settings.Load().nodes[ownerName]; found && node.Role != pki.RoleAgent {
		return s.witnesses.Open(ctx, node.Role, node.Address, request)
	}
	return s.decoys.OpenOnAgent(ctx, ownerName, request)
}

func (s *server) setVisitOwners(state control.State) {
	var former []visit.FormerOwners
	for _, listed := range state.FormerOwners {
		former = append(former, visit.FormerOwners{Owners: listed.VisitOwners, ChangeID: listed.GetChangeID(), HasExpired: listed.IsExpired(time.Now())})
	}
	s.visits.SetOwnersAt(state.GetOwnersEpoch(), state.Deployment.ListVisitOwners(), state.Deployment.ReturnTTL, former...)
}

// getVisitTimeout bounds the wait for a silent agent, and for another connection's handoff.
func (c *connection) getVisitTimeout() time.Duration {
	const handoffTime = 20 * time.Second
	return c.settings.deployment.Sessions.LeaseGracePeriod + handoffTime
}

// sharesMachine is false for SMTP, whose connections cannot read each other's writes.
func (c *connection) sharesMachine() bool {
	return c.settings.deployment.ReturnTTL > 0 && c.getDescriptor().VisitEntry != protocol.EntersNever && !c.isDormant.Load()
}

// joinVisit contacts the visit's owners without waiting for them.
func (c *connection) joinVisit() {
	c.visit.ctx, c.visit.cancel = context.WithCancel(context.Background())
	if c.sharesMachine() {
		c.joinOwners()
	}
}

func (c *connection) joinOwners() {
	c.visit.member = c.server.visits.Join(c.binding, func(member *visit.Member) {
		if member.GetStatus().HasSlot() {
			c.wakeRenewer(member)
		}
		c.handleVisitChange()
	})
}

// leaveVisit keeps the token of a session that has moved until its successor has
// had the time to take it. A waiting login would otherwise get it in between.
func (c *connection) leaveVisit() {
	const successorTimeout = 10 * time.Second
	if c.visit.cancel(); c.visit.protocolMember != nil && c.visit.protocolMember != c.visit.member {
		c.visit.protocolMember.Leave()
	}
	switch member := c.visit.member; {
	case member == nil:
	case c.hasMoved.Load() && !member.GetStatus().IsFenced:
		time.AfterFunc(successorTimeout, member.Leave)
	default:
		c.leaveJointReplay()
		member.Leave()
	}
}

// enterVisit follows the login. It opens a lease in the visit's slot, or else
// acquires the token that lets the session start on the cheap tier.
func (c *connection) enterVisit() error {
	for c.sharesMachine() && c.visit.loginErr == nil {
		state, err := c.enterSelectedVisit()
		if err != nil {
			return err
		}
		if !state.HasSlot() {
			c.visit.hasToken = true
			return nil
		}
		request := pool.Request{Detachable: c.isDetachable(), RecordsChanges: true, ChangeSequence: state.GetChangeSequence(state.Slot)}
		c.visit.lease, err = c.openInSlot(state, request, 0)
		if err == nil {
			c.visit.slot = state.Slot
			c.visit.member.KeepVisit()
			c.visit.member.UseSlot(state.Slot)
			c.visit.member.MarkShared(state.Slot)
		}
		if !errors.Is(err, errSlotRemoved) {
			return err
		}
	}
	return c.visit.loginErr
}

// waitForTurn is visit.Member.Enter. A result with an archive also has a slot.
func (c *connection) waitForTurn() (visit.State, error) {
	for {
		ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
		state, err := c.enterOrReviveSlot(ctx)
		if cancel(); err == nil {
			err = c.adoptIdentity(state)
		}
		if err != nil {
			c.reportVisitRefusal(err)
		}
		if err != nil || state.HasSlot() || !state.HasArchive() {
			return state, err
		}
		err = c.restoreArchive(state)
		if c.visit.member.Release(); err != nil {
			return visit.State{}, err
		}
	}
}

// enterOrReviveSlot is visit.Member.Enter. A missing slot that exists again is the visit's slot.
func (c *connection) enterOrReviveSlot(ctx context.Context) (visit.State, error) {
	for {
		state, err := c.visit.member.Enter(ctx)
		missingSlot := c.visit.member.GetStatus().MissingSlot
		if !errors.Is(err, visit.ErrLost) || missingSlot == (visit.Slot{}) || ctx.Err() != nil || c.confirmSlot(missingSlot) != nil {
			return state, err
		}
		c.visit.member.RestoreSlot(missingSlot)
	}
}

func (c *connection) reportVisitRefusal(cause error) {
	if c.socket.ctx.Err() != nil {
		return
	}
	c.server.metrics.rejections.Increment("visit")
	c.server.visitWarnings.Do(func() {
		slog.Warn("refusing a connection of a visit", "source", c.binding.Source, "target", c.binding.Target, "cause", cause)
	})
}

// resumeVisit replaces enterVisit for a session that another proxy began. That
// proxy may have published another slot after the session's checkpoint.
func (r *relay) resumeVisit() {
	if r.isDormant.Load() && r.visit.member != nil {
		r.visit.member.Fence(r.owner.epoch) // The former owner may have reserved the token of a new visit.
	}
	if !r.sharesMachine() {
		return
	}
	v := &r.visit
	v.member.SetIdentity(v.identity)
	r.machine.HandleMove()
	v.hasLapsed, v.mayHaveWritten = true, !r.machine.IsAnswered()
	switch {
	case r.machine.GetTier() == protocol.Cheap:
		v.member.Fence(r.owner.epoch)
		v.member.ClearDirtyMark() // No output of a slot leaves before a checkpoint has the handoff.
	case v.slot.SessionID == r.binding.SessionID:
		v.member.Fence(r.owner.epoch)
		v.member.SetSlot(v.slot, r.machine.GetLogVersion())
	default:
		v.member.Resume(r.owner.epoch)
		v.member.UseSlot(v.slot)
	}
	if v.hasToken = r.machine.HoldsToken(); v.hasToken {
		v.member.Hold()
	}
}

// constrainLegLocked sends l to a decoy that has, or can get, the visit's state.
func (r *relay) constrainLegLocked(l *leg) {
	if !r.sharesMachine() {
		return
	}
	request := &l.request
	switch v, status := &r.visit, r.visit.member.GetStatus(); {
	case request.Tier == protocol.Full:
		if request.Slot, v.nextLegSlot = v.nextLegSlot, (visit.Slot{}); request.Slot != (visit.Slot{}) {
			request.RecordsChanges, request.ChangeSequence = true, status.GetChangeSequence(request.Slot)
			v.member.MarkShared(request.Slot)
		} else if status.Pin.HasOtherWriter(r.binding.SessionID) && r.machine != nil {
			l.excerptVersion = r.machine.GetLogVersion()
		}
	case status.Pin.HasOtherWriter(r.binding.SessionID), status.Pin.Decoy != "" && status.IsSplit && request.Binding.Leg == 0:
		request.Decoy, request.Binding.NeedsEarlierWrites = status.Pin.Decoy, status.Pin.HasOtherWriter(r.binding.SessionID)
	case status.Version > 0 && status.Pin.Writer == "":
		request.Exclude = r.appendExternalDecoys(request.Exclude)
	}
}

func (c *connection) appendExternalDecoys(names []string) []string {
	return slices.AppendSeq(names, maps.Keys(c.server.settings.Load().externalDecoys))
}
