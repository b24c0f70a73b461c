package proxy

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/node/proxy/standby"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/session/transcript"
)

// replica implements standby.Replica.
type replica struct {
	server     *server
	transcript *transcript.Transcript
	// transcriptErr is set past this proxy's limits.
	transcriptErr error
}

func (s *server) newReplica(string) standby.Replica {
	return &replica{server: s, transcript: s.newTranscript()}
}

func (p *replica) AppendLog(data []byte) {
	if p.transcriptErr == nil {
		p.transcriptErr = p.transcript.AppendEncoded(data)
	}
}

func (p *replica) Discard() { p.transcript.Close() }

// restoredSession implements standby.Restored. Its relay shares the replica's transcript.
type restoredSession struct {
	*relay
	adoption     standby.Adoption
	state        checkpoint
	origin       origin
	conversation conversation
	// resumeLog and startSocket give the log and the socket their first effects.
	resumeLog, startSocket func()
}

func (p *replica) Restore(adoption standby.Adoption) (standby.Restored, error) {
	s, a, isDrain := p.server, &restoredSession{adoption: adoption}, adoption.Cause == standby.CauseDrain
	schema, err := decodeStateFormat(adoption.Hello)
	if isDrain && (p.transcriptErr != nil || failpoint.IsSet("refuse-adoption", adoption.Epoch)) {
		err = errors.Join(fmt.Errorf("%s accepts no sessions", s.node.Name), p.transcriptErr)
	}
	codec := snapshot.Codec{Attachments: receivedAttachments(adoption.Attachments), WriterSchema: schema}
	if err == nil {
		err = codec.Decode(adoption.State, &a.state)
	}
	if err == nil {
		err = codec.Decode(a.state.origin, &a.origin)
	}
	if err != nil {
		return nil, err
	}
	c, err := a.restoreConnection(s)
	if err != nil {
		return nil, err
	}
	a.relay = buildRelay(c, p.transcript)
	a.owner.epoch, a.owner.phase, a.splice.isEnabled, codec.Externals = adoption.Epoch, ownerInDoubt, false, a.listExternals()
	// Without room, a session can stay with an owner that runs.
	if err = s.admission.admitOccupant(c, c.settings.deployment.Sessions, !isDrain); err == nil {
		err = codec.Decode(a.state.conversation, &a.conversation)
	}
	if err == nil {
		a.installConversation()
	}
	if err == nil && isDrain {
		err = a.checkDecoys()
	}
	if err != nil {
		a.Discard()
		return nil, err
	}
	failpoint.Reach("after-restore")
	return a, nil
}

// checkDecoys leaves a session with an owner that may reach its primary, while this proxy does not.
func (a *restoredSession) checkDecoys() error {
	for _, saved := range a.conversation.legs {
		if p := saved.position; p != nil && p.isIrreplaceable && a.server.decoys.IsSilent(p.token.Decoy) {
			return fmt.Errorf("%s does not reach the decoy %s", a.server.node.Name, p.token.Decoy)
		}
	}
	return nil
}

func (a *restoredSession) installConversation() {
	restored := &a.conversation
	a.attacker, a.machine, a.policy.giveaways, a.plaintext.unmatched = restored.attacker, restored.machine, restored.giveaways, restored.plaintext
	a.visit.slot, a.visit.isSlotPending = restored.visitSlot, restored.isSlotPending
	a.hasInputEnded.Store(restored.hasInputEnded)
	a.ruleSession.SessionState = restored.ruleState
	a.initializeOutbox(&a.outbox, a.attacker, a.handleQueued)
	for _, saved := range restored.legs {
		a.legs[saved.id] = &leg{id: saved.id, cancelOpen: func() {}}
	}
}

// findIdentity fails if current cannot serve the session of binding.
func (s *server) findIdentity(current *settings, binding protocol.Binding) (*persona.Identity, *persona.Role, error) {
	if current.findPersona(binding.Persona) == nil || current.adapters[binding.GetAttackerProtocol()] == nil {
		return nil, nil, fmt.Errorf("the inventory no longer has persona %q or protocol %q", binding.Persona, binding.GetAttackerProtocol())
	}
	return s.selectIdentity(current, binding)
}

// selectSwitch prefers that of the former owner.
func selectSwitch(switches []config.Switch, preferred netip.Addr) netip.Addr {
	index := slices.IndexFunc(switches, func(node config.Switch) bool { return node.Address.Addr() == preferred })
	return switches[max(index, 0)].Address.Addr()
}

func (a *restoredSession) restoreConnection(s *server) (*connection, error) {
	current, state, binding := s.settings.Load(), &a.state, a.origin.binding
	if (a.origin.returnTTL > 0) != (current.deployment.ReturnTTL > 0) { // A session has a visit for all of its life, or none.
		current = new(*current)
		current.deployment = new(*current.deployment)
		current.deployment.ReturnTTL = a.origin.returnTTL
	}
	sessionID, idErr := record.Parse(binding.SessionID)
	identity, _, err := s.findIdentity(current, binding)
	role, roleErr := current.findRole(a.origin.identity)
	if err := errors.Join(idErr, roleErr, err); err != nil {
		return nil, err
	}
	switchAddress := selectSwitch(current.deployment.Switches, state.switchAddress)
	socket, err := state.socket.RestoreSocket(steer.GetRouteThrough(switchAddress), steer.KeepAlive)
	if err != nil {
		return nil, err
	}
	if len(current.deployment.Switches) > 1 {
		// An entry from an earlier ownership would override the socket's switch. Without one, the call fails.
		_ = steer.SetSwitch(steer.Flow{Source: binding.Source, Target: binding.Target}, switchAddress)
	}
	state.log.Epoch = uint16(a.adoption.Epoch)
	state.log.OmitDurableRecords(a.adoption.Mark)
	log, resumeLog, err := s.capture.PrepareStream(sessionID, binding.Source.Addr(), state.log)
	if err != nil {
		return nil, errors.Join(err, socket.SetLinger(0), socket.Close())
	}
	c := s.newConnection(s.moves.ctx, current, socket, binding, log)
	c.identity, c.role, c.visit.identity, a.resumeLog = identity, role, a.origin.identity, resumeLog
	c.socket.queue.restoreChunks(state.socket.Output)
	if c.socket.Conn, a.startSocket, err = s.gate.Restore(socket, state.socket, &c.socket); err != nil {
		c.releaseLog()
		return nil, errors.Join(err, socket.Close())
	}
	return c, nil
}

func (a *restoredSession) GetFlow() steer.Flow { return a.getFlow() }

func (a *restoredSession) Discard() {
	a.hasMoved.Store(true)
	a.socket.abandon()
	a.socket.closeAtOnce()
	if a.attacker != nil {
		a.attacker.Close()
	}
	a.server.admission.releaseOccupant(a.connection)
	a.transcript.HandleSpill = nil
	a.releaseLog()
}

// Start returns once a switch that asks would find the session here.
func (a *restoredSession) Start() {
	failpoint.Reach("after-claim", a.owner.epoch)
	if a.adoption.Cause == standby.CauseDrain && a.state.switchAddress.IsValid() {
		// Every switch with an entry has granted the claim, and the former owner knows which one carries the flow now.
		_ = steer.SetSwitch(a.getFlow(), a.state.switchAddress) // Without an entry, the socket's own switch applies.
	}
	a.server.moves.adoptions.Increment(string(a.adoption.Cause))
	tracked := make(chan struct{})
	a.server.moves.sessions.Go(func() { a.runSession(sync.OnceFunc(func() { close(tracked) })) })
	<-tracked
	failpoint.Reach("after-adoption", a.owner.epoch)
}

// runSession is that of connection for a session that is past its handshake.
func (a *restoredSession) runSession(reportTracked func()) {
	r, c, s := a.relay, a.connection, a.server
	defer reportTracked()
	reason := "panic"
	defer func() { c.closeLog(reason) }()
	defer r.recoverPanic()
	defer c.socket.closeAtOnce()
	defer s.admission.releaseOccupant(c)
	defer c.flushPlaintext()
	a.resumeLog()
	c.Record(event.Migration{From: a.adoption.FormerOwner, To: s.node.Name, Epoch: r.owner.epoch})
	c.socket.log.StartFlush()
	c.joinVisit()
	defer c.leaveVisit()
	c.isDormant.Store(r.machine.IsDormant())
	r.resumeVisit()
	r.mutex.Lock()
	r.startCommitsLocked()
	r.mutex.Unlock()
	a.startSocket()
	c.relay.Store(r)
	defer c.trackConnection(s.moves.ctx)()
	reportTracked()

	copiesRestored := s.restoreCopies(a)
	hasTranscript := r.transcript.Size() == a.state.transcriptSize
	failpoint.Reach("before-lease-takeover")
	legs := r.resumeLegs(a.conversation.legs, hasTranscript)
	c.socket.waitForCopies(copiesRestored)
	r.continueSession(legs, hasTranscript, a.conversation.promotionEpoch)
	a.adoption, a.state, a.conversation = standby.Adoption{}, checkpoint{}, conversation{}
	reason = c.runRelay(r)
}

// continueSession makes the machine of an adopted session run.
func (r *relay) continueSession(legs []resumedLeg, hasTranscript bool, promotionEpoch uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, resumed := range legs {
		if resumed.err == nil {
			r.installLegLocked(resumed)
		}
	}
	r.owner.phase = ownerRunning
	r.socket.queue.isCommitDue.Store(true)
	r.stepLocked(func(now time.Duration) {
		if r.machine.HandleTakeover(now); !hasTranscript {
			r.machine.HandleTranscriptLoss()
		}
		if promotionEpoch > 0 {
			r.awaitPromotionLocked(promotionEpoch)
		}
		for _, resumed := range legs {
			if errors.Is(resumed.err, errOtherInputs) && r.machine.GetTier() == protocol.Cheap && r.isPrimaryLocked(&leg{id: resumed.id}) {
				r.replacementDecoy = resumed.position.token.Decoy
			}
			if resumed.err != nil {
				r.machine.HandleLegClosed(now, resumed.id, resumed.err)
			}
		}
	})
}
