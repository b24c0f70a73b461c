package full

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/wire"
)

// closeProbeTimeout bounds the probe of a slot whose server has closed a connection.
const closeProbeTimeout = 10 * time.Second

// loginUser is a name that has logged in to a service.
type loginUser struct{ protocolName, name string }

// loginState belongs to one service of a slot.
type loginState struct {
	// mutex keeps other connections, including those of scripts, from taking
	// the connection id or the PID that a database session has prepared.
	mutex sync.RWMutex
	// deferredUser is that of a first session which has not logged in yet.
	deferredUser atomic.Pointer[string]
	verdicts     verdictQueue
	// passwords has, by user, the persona's password of the latest login to a database.
	passwords sync.Map
	// hasLocalAccounts is set once prepareLocalClients has succeeded.
	hasLocalAccounts atomic.Bool
}

func (s *slotService) hasLoggedIn(user string) bool {
	_, found := s.users.Load(loginUser{s.protocolName, user})
	return found
}

// hasExisted reports whether only the visit can have removed the account of user.
func (s *slotService) hasExisted(user string) bool {
	return user == s.daemon.defaultLogin || s.hasLoggedIn(user)
}

func (s *slotService) addLoginUser(user string) { s.addUser(loginUser{s.protocolName, user}) }

func (s *sandboxSlot) addShellUser(user string) { s.addUser(loginUser{"ssh", user}) }

func (s *sandboxSlot) addUser(user loginUser) {
	if _, isKnown := s.users.LoadOrStore(user, nil); !isKnown {
		_ = s.recovery.updateRecord() // the record logs a failed write
	}
}

// runLoginScript runs a script of server that may connect to it.
func (s *slotService) runLoginScript(ctx context.Context, server *installedDaemon, scriptName string, variables ...string) ([]byte, error) {
	if server.dialect != nil {
		s.logins.mutex.RLock()
		defer s.logins.mutex.RUnlock()
	}
	return s.sandbox.ReadOutput(ctx, server.buildClientCommand(scriptName, variables...), maxAccountSize)
}

// createLogin adds an account of the persona to the server, unless it has been used before.
func (s *slotService) createLogin(ctx context.Context, user string) error {
	if d := s.daemon; d.loginScript != "" && !s.hasExisted(user) {
		if _, err := s.runLoginScript(ctx, d, d.loginScript, "LOGIN_USER="+user); err != nil {
			return fmt.Errorf("create login %q: %w", user, err)
		}
	}
	return nil
}

// openServerSession trusts the proxy, which has authenticated the attacker. Nothing outside the sandbox can reach the server.
func (s *slotService) openServerSession(ctx context.Context, binding protocol.Binding) (protocol.Conn, error) {
	d := s.daemon
	server := protocol.Server{
		Binding:            binding,
		User:               cmp.Or(binding.Login.User, d.defaultLogin),
		HasAttackerAccount: true,
		PrivateKey:         d.privateKey,
		Dial:               func(ctx context.Context) (net.Conn, error) { return d.dial(ctx, s.sandbox, binding) },
	}
	server.EnsureAccount = func(ctx context.Context, user string) (string, error) {
		s.logins.mutex.Lock()
		defer s.logins.mutex.Unlock()
		defer s.addLoginUser(user)
		return s.prepareSQLAccount(ctx, protocol.Login{User: user})
	}
	if err := s.createLogin(ctx, server.User); err != nil {
		return nil, err
	}
	conn, err := s.connectServer(ctx, server)
	if d.daemon == &openSSHDaemon && err != nil && s.restoreLoginKey(ctx) == nil {
		conn, err = s.connectServer(ctx, server)
	}
	if err != nil {
		return nil, err
	}
	switch {
	case d.daemon == &openSSHDaemon:
		conn = s.sandbox.ApplyPIDPlan(conn, binding)
	case binding.SharesSlot():
		conn = s.sandbox.AddServerState(conn, binding, s.addShellUser)
	default:
		conn = decoy.AddState(conn, decoy.NoState{})
	}
	return wire.ServerConn{Conn: conn, Probe: func(error) error {
		ctx, cancel := context.WithTimeout(context.Background(), closeProbeTimeout)
		defer cancel()
		return s.Probe(ctx)
	}}, nil
}

// restoreLoginKey fails if the visit has stopped sshd.
func (s *slotService) restoreLoginKey(ctx context.Context) error {
	s.logins.mutex.Lock()
	defer s.logins.mutex.Unlock()
	return s.sandbox.Run(ctx, s.daemon.buildCommand("sshd-repair.sh"), nil)
}

func (s *slotService) connectServer(ctx context.Context, server protocol.Server) (_ protocol.Conn, err error) {
	d := s.daemon
	if d.dialect != nil {
		s.logins.mutex.Lock()
		defer s.logins.mutex.Unlock()
		if login := server.Binding.Login; login.PasswordDigest == nil {
			if server.Password, err = s.prepareSQLAccount(ctx, protocol.Login{User: server.User, Password: login.Password}); err != nil {
				return nil, err
			}
		}
	}
	if err := d.setIdentityVariables(s.sandbox, server.Binding); err != nil {
		return nil, err
	}
	if d.port == postgresDaemon.port {
		if err := s.sandbox.SetNextPID(shell.PlanServerPID(server.Binding)); err != nil {
			return nil, err
		}
	}
	conn, err := server.Dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", d.program, err)
	}
	session, err := connectAdapter(ctx, d.adapter, conn, server)
	if _, hasBackends := d.symbols.variables[backendEntryName]; hasBackends && err == nil {
		if err := d.setBackendStart(s.sandbox, server.Binding); err != nil { // the server may have refused the login
			slog.Debug("backend_start is the time of the replay", "error", err)
		}
	}
	return session, err
}
