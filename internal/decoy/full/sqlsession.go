package full

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/postgres"
)

// The machine reads accounts and flushes a database through its own adapter, because a visit can remove or replace the slot's clients.

// sqlDialect has what differs between the databases.
type sqlDialect interface {
	protocol.Adapter
	getSocketPath() string
	// listLogins returns the ways to log in as user, in the order in which they are tried. database is that of runInDatabase.
	listLogins(user, database string) []protocol.Login
	// isDenial reports whether err refuses an account, as opposed to a failure of the server.
	isDenial(err error) bool
	// listSetupQueries override the defaults that a visit has given its sessions.
	listSetupQueries() []string
	newQuery(text string) protocol.Message
	encodeQuit() []byte
	// parseOutput returns the first cell of a row, or the server's error.
	parseOutput(output protocol.Message) (cell []byte, _ error)

	readAccount(session *sqlSession, binding protocol.Binding, user string) (sqlAccount, error)
	// createAccount does nothing if user exists. The account has no known password.
	createAccount(session *sqlSession, user string) error
	// setPassword does not replace a password of the visit, and one of the persona only with canReplace.
	setPassword(session *sqlSession, binding protocol.Binding, user, password string, canReplace bool) error
	// flush moves confirmed writes from the server's memory to its files.
	flush(session *sqlSession) error
}

// sqlAccount is the zero value for a user that does not exist.
type sqlAccount struct {
	// isInitial is set if the account stands for one of the persona's, and hasPassword once setPassword has applied to it.
	isInitial, hasPassword bool
	// hash is protocol.StoredAccount.PasswordHash unless isInitial is set.
	hash string
}

var (
	// errRefused wraps the errors that a server has reported.
	errRefused = errors.New("the server has refused the machine")
	// errLockedOut wraps an error of runAsAdministrator if a working server has denied each account.
	errLockedOut = errors.New("the visit has removed every usable account")
)

// sqlSession is the machine's own connection to a database, whose replies the visit controls.
type sqlSession struct {
	dialect sqlDialect
	conn    protocol.Conn
}

// runQuery returns the first cell of the last row, or "".
func (s *sqlSession) runQuery(text string) (string, error) {
	if err := s.conn.Write(s.dialect.newQuery(text)); err != nil {
		return "", err
	}
	return s.readReply()
}

func (s *sqlSession) readReply() (value string, refusal error) {
	for size := 0; size <= maxAccountSize; {
		output, err := s.conn.Read()
		if err != nil {
			return "", errors.Join(refusal, err)
		}
		size += len(output.Data) + 1
		switch cell, err := s.dialect.parseOutput(output); {
		case err != nil:
			refusal = fmt.Errorf("%w: %w", errRefused, err)
		case cell != nil && len(cell) <= maxAccountSize:
			value = string(cell)
		}
		if output.Has(protocol.End) {
			return value, refusal
		}
	}
	return "", fmt.Errorf("%w: its reply exceeds %d bytes", errRefused, maxAccountSize)
}

// runAsAdministrator repeats action with other logins until it succeeds. It tries the Unix socket and then the visit's
// address, as each standard account and as user, since the visit can lock any of those. The caller holds logins.mutex.
func (s *slotService) runAsAdministrator(ctx context.Context, user string, action func(*sqlSession) error) error {
	return s.runInDatabase(ctx, user, "", action)
}

// runInDatabase is runAsAdministrator in the database of PostgreSQL with that name, unless that is empty.
func (s *slotService) runInDatabase(ctx context.Context, user, database string, action func(*sqlSession) error) (err error) {
	d := s.daemon
	dialSocket := func(user string) (net.Conn, error) {
		if user != "root" {
			user = d.user
		}
		return s.sandbox.DialUnix(d.dialect.getSocketPath(), user)
	}
	flow := protocol.Binding{Source: netip.AddrPortFrom(s.binding.Source.Addr(), 0), Target: s.binding.Target}
	dialNetwork := func(string) (net.Conn, error) { return d.dial(ctx, s.sandbox, flow) }
	hasOnlyDenials := true
	for _, user := range slices.Compact([]string{d.user, d.defaultLogin, user}) {
		for routeIndex, dial := range []func(user string) (net.Conn, error){dialSocket, dialNetwork} {
			for _, login := range s.listAdministratorLogins(user, database) {
				socket, dialErr := dial(user)
				attemptErr := dialErr
				if attemptErr == nil {
					attemptErr = s.runSession(ctx, socket, login, action)
				}
				if attemptErr == nil {
					return nil
				}
				if ctx.Err() != nil {
					return ctx.Err()
				}
				lacksSocket := routeIndex == 0 && dialErr != nil // A working server's socket can be removed.
				hasOnlyDenials = hasOnlyDenials && (lacksSocket || d.dialect.isDenial(attemptErr))
				err = errors.Join(err, attemptErr)
			}
		}
	}
	if hasOnlyDenials {
		return fmt.Errorf("%w: %w", errLockedOut, err)
	}
	return err
}

// listAdministratorLogins also has each login without a password, since an account gets the persona's only at its first use.
func (s *slotService) listAdministratorLogins(user, database string) (servers []protocol.Server) {
	for _, password := range slices.Compact([]string{s.findPassword(user), ""}) {
		for _, login := range s.daemon.dialect.listLogins(user, database) {
			servers = append(servers, protocol.Server{Binding: protocol.Binding{Login: login}, User: user, Password: password, HasAttackerAccount: true})
		}
	}
	return servers
}

func (s *slotService) runSession(ctx context.Context, socket net.Conn, server protocol.Server, action func(*sqlSession) error) error {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	dialect := s.daemon.dialect
	conn, err := dialect.Connect(ctx, socket, server)
	if errors.As(err, new(postgres.Report)) { // The adapter returns other refusals as the greeting.
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	if err != nil {
		return err
	}
	defer conn.Close()
	session := &sqlSession{dialect: dialect, conn: conn}
	if _, err := session.readReply(); err != nil {
		return err
	}
	defer func() { // The visit's next statement must not see this session. After an error, the server ends it anyway.
		if _, err := socket.Write(dialect.encodeQuit()); err == nil {
			_, _ = io.CopyN(io.Discard, socket, maxAccountSize)
		}
	}()
	for _, query := range dialect.listSetupQueries() {
		if _, err := session.runQuery(query); err != nil {
			return err
		}
	}
	return action(session)
}
