package full

import (
	"cmp"
	"context"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func (s *sandboxSlot) Open(ctx context.Context, binding protocol.Binding) (protocol.Conn, error) {
	service, err := s.ensureService(binding.Protocol)
	if err != nil {
		return nil, err
	}
	return service.openSession(ctx, binding)
}

func (s *slotService) openSession(ctx context.Context, binding protocol.Binding) (conn protocol.Conn, err error) {
	binding = s.applyIdentity(binding)
	s.recording.causes.SetSession(binding)
	isReal := s.daemon != nil && s.daemon.daemon == &openSSHDaemon
	// A login follows the deltas, which create the visit's earlier accounts. Only a first
	// session gets any, and sshd takes too long to defer the login of an existing account.
	switch isFirst := !s.hasSession.Swap(true); {
	case isFirst && s.daemon == nil:
		conn = s.deferLogin(binding, shell.NewSandboxGreeting())
	case isFirst && isReal && cmp.Or(binding.Login.User, s.daemon.defaultLogin) != s.daemon.defaultLogin:
		conn = s.deferLogin(binding, sandbox.NewServerGreeting())
	default:
		if isFirst && s.daemon == s.origin.daemon { // Unlike the binding, this gets the priority of a claim.
			s.daemon.seedDatabase(ctx, s.sandbox, s.binding)
		}
		if err := s.createDeferredAccount(ctx); err != nil {
			return nil, err
		}
		if conn, err = s.logIn(ctx, binding); err != nil {
			return nil, err
		}
	}
	if s.daemon == nil || isReal {
		if len(s.binding.Listeners) > 0 {
			conn = preparingConn{Conn: conn, slot: s.sandboxSlot, user: binding.Login.User}
		}
		s.passwords.addPasswords(binding.Passwords[shell.Protocol])
		conn = s.sandbox.AddState(conn, binding, s.addLoginUser)
	}
	if s.recording.destination != nil {
		conn = s.recording.causes.TrackSession(conn, binding)
	}
	return conn, nil
}

func (s *slotService) deferLogin(binding protocol.Binding, greeting protocol.Message) protocol.Conn {
	s.logins.deferredUser.Store(&binding.Login.User)
	return newDeferredConn(s.sandbox.GetContext(), greeting, func(ctx context.Context) (protocol.Conn, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), startTimeout) // a canceled call would end the guest
		defer cancel()
		s.logins.deferredUser.Store(nil)
		return s.logIn(ctx, binding)
	})
}

// createDeferredAccount shows the first session's account to a later one, even if that session has had no input.
func (s *slotService) createDeferredAccount(ctx context.Context) (err error) {
	user := s.logins.deferredUser.Swap(nil)
	switch {
	case user == nil:
		return nil
	case s.daemon != nil:
		err = s.createLogin(ctx, *user)
	default:
		_, err = s.sandbox.EnsureAccount(ctx, *user)
	}
	if err == nil {
		s.addLoginUser(*user)
	}
	return err
}

func (s *slotService) logIn(ctx context.Context, binding protocol.Binding) (conn protocol.Conn, err error) {
	if s.daemon != nil {
		conn, err = s.openServerSession(ctx, binding)
	} else if conn, err = s.sandbox.OpenShell(ctx, binding); err == nil {
		conn = shell.DelimitTerminals(conn)
	}
	if err == nil {
		s.addLoginUser(binding.Login.User)
	}
	return conn, err
}

// applyIdentity gives a session the machine that the slot was bound to, which the address's may no longer be.
func (s *sandboxSlot) applyIdentity(binding protocol.Binding) protocol.Binding {
	bound := &s.binding
	binding.Hostname, binding.BootTime, binding.IsVaried, binding.Role, binding.Listeners = bound.Hostname, bound.BootTime, bound.IsVaried, bound.Role, bound.Listeners
	return binding
}
