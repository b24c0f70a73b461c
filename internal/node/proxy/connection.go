package proxy

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/dataplane/rawtcp"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/event"
)

const (
	// refusalTimeout bounds the conversation with a connection that is past a limit.
	refusalTimeout = 2 * time.Second
	// successorRecordTimeout lets a successor's first record precede the former owner's close, which then needs no retraction.
	successorRecordTimeout = 5 * time.Second
)

// connection is one attacker connection. It is the adapter's protocol.Host.
type connection struct {
	server   *server
	settings *settings
	profile  profile
	identity *persona.Identity
	// role is that of visitState.identity, or nil.
	role    *persona.Role
	adapter protocol.Adapter
	binding protocol.Binding
	tcp     *net.TCPConn
	socket  capturedConn

	plaintext      plaintextTracker
	handoffEndTime atomic.Pointer[time.Time]
	visit          visitState
	ruleSession    rules.Session
	probe          probeKind
	returnPath     returnPathState
	// arrivalTime is when this proxy accepted or adopted the connection.
	arrivalTime time.Time
	isProbing   atomic.Bool
	// acceptedPassword is the credential of the login, unless that was a key.
	acceptedPassword atomic.Pointer[string]
	// isDormant is set while the relay has no decoy, and has not entered its visit.
	isDormant atomic.Bool
	// hasMoved is set if another proxy owns the session and its log.
	hasMoved atomic.Bool
	// keepsLeases makes the end of the session suspend its leases.
	keepsLeases atomic.Bool
	// relay is set once the handshake is over.
	relay atomic.Pointer[relay]
}

func (s *server) serveConnection(ctx context.Context, socket *net.TCPConn) {
	defer socket.Close()
	current := s.settings.Load()
	tuple := rawtcp.GetTuple(socket).Reverse()
	source, target := tuple.Source, tuple.Destination
	endpoint, found := current.deployment.FindService(target)
	personaName, protocolName, probe := endpoint.Persona, endpoint.Protocol, current.classifyProbe(endpoint)
	if probe != probeNone {
		release, isAdmitted := s.admitProbe(source.Addr(), current)
		if !isAdmitted {
			s.gate.Reject(socket)
			return
		}
		defer release()
	} else if !found || !s.capture.AdmitsSource(source.Addr()) || !s.waitUntilServing(ctx) {
		if found {
			s.metrics.rejections.Increment("capture")
		}
		s.gate.Reject(socket)
		return
	}
	connect := event.Connect{Protocol: protocolName, Persona: personaName, Proxy: s.node.Name, Source: source, Target: target}
	var frontend string
	if decoyProtocol := current.deployment.GetDecoyProtocol(protocolName); decoyProtocol != protocolName {
		frontend, protocolName, connect.DecoyProtocol = protocolName, decoyProtocol, decoyProtocol
	}
	sessionID := record.NewSessionID().WithCellTag(record.CellTag(config.ComputeCellTag(s.placement.Load().Cell)))
	c := s.newConnection(ctx, current, socket, protocol.Binding{
		SessionID: sessionID.String(), Protocol: protocolName, Frontend: frontend, Persona: personaName,
		Source: source, Target: target, StartTime: time.Now(), Seed: rand.Uint64(), GrantsCredits: true,
		HidesFrontend:       frontend != "" && current.hasSSHServers[personaName],
		HasExternalMachines: current.hasExternalMachines(personaName, protocolName), OmitsPayloads: current.deployment.ReturnTTL == 0,
	}, s.capture.OpenStream(sessionID))
	c.probe = probe
	s.metrics.sessions.Increment(connect.Protocol)
	if c.visit.listeners = current.deployment.ListListeners(target.Addr()); c.visit.listeners != nil {
		c.visit.commonProtocol = c.selectCommonProtocol(current.deployment.ListSlotProtocols(c.visit.listeners))
		connect.VisitProtocol = c.visit.commonProtocol
	}
	c.Record(connect)
	c.closeLog(c.runSession(ctx, socket))
}

// newConnection returns a connection without a gate. The caller must call closeLog or releaseLog.
func (s *server) newConnection(ctx context.Context, current *settings, socket *net.TCPConn, binding protocol.Binding, log *writer.Stream) *connection {
	c := &connection{server: s, tcp: socket, settings: current, binding: binding, profile: current.profiles[binding.Persona], adapter: current.adapters[binding.GetAttackerProtocol()]}
	c.arrivalTime, c.socket.queue.changed.L = time.Now(), &c.socket.queue.mutex
	c.socket.log, c.socket.waitSeconds = log, (*waitObserver)(c)
	c.socket.ctx, c.socket.cancel = context.WithCancelCause(context.WithoutCancel(ctx)) // trackConnection ends it.
	c.socket.capacityContext, c.socket.cancelCapacityWait = context.WithCancelCause(c.socket.ctx)
	return c
}

// closeLog records the end of the session. For one that has moved, that record counts only if the successor
// has logged nothing, since readers ignore the close of an earlier epoch.
func (c *connection) closeLog(reason string) {
	if c.hasMoved.Load() {
		log := c.socket.log
		time.AfterFunc(failpoint.Override("successor-record-timeout", successorRecordTimeout), func() {
			log.AppendEvent(event.Close{Reason: errProxyLost.Error()})
			log.ScheduleFlush()
		})
	} else {
		c.Record(event.Close{Reason: reason})
	}
	c.releaseLog()
}

func (c *connection) releaseLog() {
	c.socket.cancel(nil)
	c.socket.log.Close()
}

// trackConnection lets the server move or abort the session, as it does when ctx ends,
// until the result is called.
func (c *connection) trackConnection(ctx context.Context) (untrack func()) {
	stop := context.AfterFunc(ctx, c.handleStop)
	c.server.connections.Store(c, nil)
	removeFlow := c.server.shards.addFlow(flowtable.FindShard(c.binding.Source.Addr(), c.binding.Target.Addr()))
	return func() {
		removeFlow()
		c.trackClosedSocket()
		c.server.connections.Delete(c)
		stop()
	}
}

// runSession runs the session and returns why it ended.
func (c *connection) runSession(ctx context.Context, socket *net.TCPConn) (reason string) {
	defer func() {
		if cause := recover(); cause != nil {
			reason = c.reportPanic(cause)
		}
	}()
	var err error
	if c.socket.Conn, err = c.server.gate.Attach(socket, &c.socket); err != nil {
		return err.Error()
	}
	defer c.socket.Close()
	defer c.trackConnection(ctx)()
	switch c.probe {
	case probeRecorded:
		return c.recordProbe()
	case probeRelayed:
		defer time.AfterFunc(relayedProbeTimeout, func() { c.abortSession(errProbeTimeout) }).Stop()
	}
	if c.identity, c.visit.addressRole, err = c.server.selectIdentity(c.settings, c.binding); err != nil {
		slog.Error("no identity", "target", c.binding.Target, "error", err)
		return err.Error()
	}
	c.visit.addressPersona = c.binding.Persona
	c.bindAddress(c.binding.Protocol)

	if cause, err := c.admitConnection(); err != nil {
		c.server.metrics.rejections.Increment(cause)
		c.refuseConnection(err)
		return "refused"
	}
	defer c.releaseAdmission()

	defer c.flushPlaintext()
	defer c.countDeparture()
	c.joinVisit()
	if c.mayJoinOtherProtocol() {
		c.visit.protocolMember = c.visit.member
	}
	defer c.leaveVisit()
	c.isDormant.Store(c.startsDormant())
	c.adoptHostname()
	attacker, login, err := c.adapter.Accept(c.socket.ctx, &c.socket, c)
	switch {
	case err != nil && c.visit.loginErr != nil:
		return "visit: " + c.visit.loginErr.Error()
	case err != nil:
		return "handshake: " + err.Error()
	}
	c.binding.Login = login
	c.bindShellPasswords()
	failpoint.Reach("after-login", c.server.node.Name)
	if err := c.enterVisit(); err != nil {
		attacker.Close()
		return "visit: " + err.Error()
	}
	return c.runRelay(newRelay(c, attacker))
}

func (c *connection) runRelay(r *relay) (reason string) {
	c.relay.Store(r)
	c.handleVisitChange()
	c.server.relays.Store(c.binding.SessionID, r)
	defer c.server.relays.Delete(c.binding.SessionID)
	return r.run()
}

func (c *connection) refuseConnection(cause error) {
	c.Record(event.Refusal{Request: "connection", Detail: cause.Error()})
	if refuser, ok := c.adapter.(protocol.Refuser); ok {
		defer time.AfterFunc(refusalTimeout, func() { c.socket.Close() }).Stop()
		_ = refuser.Refuse(&c.socket, c) // the connection closes in either case
	}
}

func (c *connection) abortSession(cause error) {
	c.socket.cancel(cause)
	if r := c.relay.Load(); r != nil {
		r.abort(cause.Error())
	}
	c.socket.closeAtOnce()
}

// reportPanic logs a recovered panic, which ends only its own session, and
// returns the reason for the session's Close event.
func (c *connection) reportPanic(cause any) string {
	c.server.metrics.rejections.Increment("panic")
	slog.Error("session panicked", "session", c.binding.SessionID, "cause", cause, "stack", string(debug.Stack()))
	return fmt.Sprint("panic: ", cause)
}

func (s *server) selectIdentity(current *settings, binding protocol.Binding) (_ *persona.Identity, role *persona.Role, _ error) {
	description, address := current.findPersona(binding.Persona), binding.Target.Addr()
	if len(description.Roles) > 0 {
		role = s.identities.SelectRole(description, address, current.deployment.ListAddressProtocols(address))
	}
	identity, err := s.identities.GetWithRole(description, role, address)
	return identity, role, err
}

// getRole supplies protocol.Binding.Role.
func (c *connection) getRole() *persona.Role { return c.role }

func (c *connection) Persona() *persona.Persona   { return c.profile.persona }
func (c *connection) Identity() *persona.Identity { return c.identity }

// getDescriptor describes the protocol that the session's decoys speak.
func (c *connection) getDescriptor() *protocol.Descriptor {
	return adapters.GetDescriptor(c.binding.Protocol)
}

// GetProxyIndex implements protocol.Replica.
func (c *connection) GetProxyIndex() (index, count int) {
	return c.settings.findProxyIndex(c.server.node.Name)
}

func (c *connection) Record(details event.Event) {
	if !c.hasMoved.Load() {
		c.socket.raiseBarrier(c.socket.log.AppendEvent(details))
		if command, isCommand := details.(event.Command); isCommand {
			c.tagCommand(command.Text)
		}
		if login, isLogin := details.(event.Login); isLogin && login.Success && c.socket.committer.Load() == nil {
			c.socket.isLoginAccepted.Store(true)
			if login.Method != "publickey" && login.Credential != "" {
				c.acceptedPassword.Store(&login.Credential)
			}
		}
	}
}

func (c *connection) Pace(phase persona.Phase, start time.Time) {
	if c.settings.deployment.Sessions.DisablePacing {
		return
	}
	c.socket.log.StartFlush()
	due := make(chan struct{})
	timer := c.server.scheduler.NewTimer(func() { close(due) })
	timer.Reset(start.Add(c.profile.latency.DrawPhase(c.binding.Protocol, phase)))
	select {
	case <-due:
	case <-c.socket.ctx.Done():
		timer.Stop()
	}
}
