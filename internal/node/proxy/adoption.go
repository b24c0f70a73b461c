package proxy

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/session/transcript"
)

// adoptionTimeout bounds the wait for the decoys of a migrating session.
const adoptionTimeout = time.Second

// releaseLeases leaves the decoys' sessions to the next owner.
func releaseLeases(legs []resumedLeg) {
	for _, resumed := range legs {
		if resumed.lease != nil {
			_, _ = resumed.lease.Suspend() // A lease that has failed needs no next owner.
			resumed.lease.Close()
		}
	}
}

// restoreSession returns a frozen session, which has had no effect outside the
// process. It takes charge of history, even after an error.
func (s *server) restoreSession(state *checkpoint, history *transcript.Transcript, switchAddress netip.AddrPort, mayEvict bool) (*relay, error) {
	c, err := s.restoreConnection(state, switchAddress)
	if err != nil {
		return nil, errors.Join(err, history.Close())
	}
	r := buildRelay(c, history)
	r.owner.epoch, r.owner.phase, r.splice.isEnabled = state.epoch, ownerInDoubt, false
	for _, suspended := range state.legs {
		r.legs[suspended.id] = &leg{id: suspended.id, cancelOpen: func() {}}
	}
	var restored conversation
	externals := r.listExternals()
	err = errors.Join(snapshot.Decode(state.conversation, &restored, externals...), s.admission.admitOccupant(c, c.settings.deployment.Sessions, mayEvict))
	if err == nil {
		err = snapshot.Decode(state.attacker, &r.attacker, externals...)
	}
	if err != nil {
		r.attacker = nil
		r.discardSession()
		return nil, err
	}
	r.initializeOutbox(&r.outbox, committedConn{r.attacker, c}, r.handleDelivered)
	r.machine, r.policy.giveaways, r.plaintext.unmatched = restored.machine, restored.giveaways, restored.plaintext
	r.visit.slot = restored.visitSlot
	return r, nil
}

// findIdentity fails if current cannot serve the session of binding.
func (s *server) findIdentity(current *settings, binding protocol.Binding) (*persona.Identity, error) {
	if current.findPersona(binding.Persona) == nil || current.adapters[binding.Protocol] == nil {
		return nil, fmt.Errorf("the inventory no longer has persona %q or protocol %q", binding.Persona, binding.Protocol)
	}
	return s.identities.Get(current.findPersona(binding.Persona), binding.Target.Addr())
}

func (s *server) restoreConnection(state *checkpoint, switchAddress netip.AddrPort) (*connection, error) {
	current, binding := s.settings.Load(), state.binding
	if (state.returnTTL > 0) != (current.deployment.ReturnTTL > 0) { // A session has a visit for all of its life, or none.
		current = new(*current)
		current.deployment = new(*current.deployment)
		current.deployment.ReturnTTL = state.returnTTL
	}
	sessionID, idErr := record.Parse(binding.SessionID)
	identity, err := s.findIdentity(current, binding)
	if err := errors.Join(idErr, err); err != nil {
		return nil, err
	}
	socket, err := state.socket.RestoreSocket(steer.GetRouteThrough(switchAddress.Addr()), steer.KeepAlive)
	if err != nil {
		return nil, err
	}
	// An entry from an earlier ownership would override the socket's switch. Without one, the call fails.
	_ = steer.SetSwitch(steer.Flow{Source: binding.Source, Target: binding.Target}, switchAddress.Addr())
	position := state.log
	position.Epoch = uint16(state.epoch)
	c := s.newConnection(s.moves.ctx, current, socket, binding, s.capture.ResumeStream(sessionID, binding.Source.Addr(), position))
	c.identity = identity
	if c.socket.Conn, err = s.gate.Restore(socket, state.socket, &c.socket); err != nil {
		c.releaseLog()
		return nil, errors.Join(err, socket.Close())
	}
	return c, nil
}

// discardSession undoes restoreSession.
func (r *relay) discardSession() {
	r.hasMoved.Store(true)
	r.socket.Close()
	if r.attacker != nil {
		r.attacker.Close()
	}
	r.server.admission.releaseOccupant(r.connection)
	r.timer.Stop()
	r.transcript.Close()
	r.releaseLog()
}

func (r *relay) startOwnership(previousName string) {
	r.Record(event.Migration{From: previousName, To: r.server.node.Name, Epoch: r.owner.epoch})
	r.thawSocket()
}

// runAdoptedSession is runSession for a session that is past its handshake.
func (r *relay) runAdoptedSession(resumeLegs func() []resumedLeg) {
	c, s := r.connection, r.server
	defer c.releaseLog()
	reason := "panic"
	defer func() { c.Record(event.Close{Reason: reason}) }()
	defer r.recoverPanic()
	defer c.socket.Close()
	defer s.admission.releaseOccupant(c)
	defer c.flushPlaintext()
	c.joinVisit()
	defer c.leaveVisit()
	c.isDormant.Store(r.machine.IsDormant())
	r.resumeVisit()
	c.relay.Store(r)
	defer c.trackConnection(s.moves.ctx)()
	r.continueSession(resumeLegs())
	reason = c.runRelay(r)
}
