package full

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"decoysplice/internal/protocol"
)

// The proxy checks the passwords of a visit's sessions. A database gets the persona's too, for the programs of its slot.

// readSQLAccount counts every account as locked if the visit has removed all that can read the others, since the persona's are then unlikely to remain.
func (s *slotService) readSQLAccount(ctx context.Context, binding protocol.Binding, user string) (protocol.StoredAccount, error) {
	s.logins.mutex.RLock()
	defer s.logins.mutex.RUnlock()
	var account sqlAccount
	err := s.runAsAdministrator(ctx, user, func(session *sqlSession) (err error) {
		account, err = s.daemon.dialect.readAccount(session, binding, user)
		return err
	})
	switch {
	case errors.Is(err, errLockedOut), err == nil && account == sqlAccount{} && s.hasExisted(user):
		return protocol.StoredAccount{PasswordHash: protocol.LockedPasswordHash}, nil
	case err != nil || account.isInitial:
		return protocol.StoredAccount{}, err
	default:
		return protocol.StoredAccount{PasswordHash: account.hash}, nil
	}
}

// hasLocalClients is false for a MariaDB server that is alone in its slot, because it cannot start programs.
func (s *slotService) hasLocalClients() bool {
	return s.binding.SharesSlot() || s.daemon.daemon == &postgresDaemon
}

// findPassword returns the persona's password of user, preferably that of its latest login, or "".
func (s *slotService) findPassword(user string) string {
	if password, found := s.logins.passwords.Load(user); found {
		return password.(string)
	}
	if !s.hasLocalClients() {
		return ""
	}
	return s.binding.Passwords[s.protocolName][user]
}

// prepareSQLAccount creates the account of a session, and returns the password with which that logs in. The caller holds logins.mutex.
func (s *slotService) prepareSQLAccount(ctx context.Context, login protocol.Login) (password string, _ error) {
	if login.Password != "" && s.hasLocalClients() {
		s.logins.passwords.Store(login.User, login.Password)
	}
	password = s.findPassword(login.User)
	mayNeedPassword := s.binding.SharesSlot() || s.binding.Source.Addr().IsLoopback()
	if s.hasExisted(login.User) && (password == "" || !mayNeedPassword) {
		return password, nil
	}
	account, err := s.installAccount(ctx, login.User, true)
	switch {
	case err == nil && !account.hasPassword:
		return "", nil
	case err == nil || s.hasExisted(login.User): // The server reports its own state to the session.
		return password, nil
	default:
		return "", fmt.Errorf("create login %q: %w", login.User, err)
	}
}

// installAccount adds an account of the persona unless it has existed before, and gives it its password.
func (s *slotService) installAccount(ctx context.Context, user string, canReplace bool) (account sqlAccount, _ error) {
	ctx, cancel := context.WithTimeout(ctx, accountTimeout)
	defer cancel()
	dialect, password := s.daemon.dialect, s.findPassword(user)
	err := s.runAsAdministrator(ctx, user, func(session *sqlSession) (err error) {
		if !s.hasExisted(user) {
			if err := dialect.createAccount(session, user); err != nil {
				return err
			}
		}
		if password == "" {
			return nil
		}
		if err := dialect.setPassword(session, s.binding, user, password, canReplace); err != nil {
			slog.Debug("an account keeps its earlier password", "session", s.binding.SessionID, "error", err)
		}
		account, err = dialect.readAccount(session, s.binding, user)
		return err
	})
	return account, err
}

// prepareLocalClients gives the server all accounts of the persona, before the first program of the slot connects to it.
func (s *slotService) prepareLocalClients() {
	if s.logins.hasLocalAccounts.Load() || !s.hasLocalClients() {
		return
	}
	s.logins.mutex.Lock()
	defer s.logins.mutex.Unlock()
	ctx, cancel := context.WithTimeout(s.sandbox.GetContext(), accountTimeout)
	defer cancel()
	for _, user := range slices.Sorted(maps.Keys(s.binding.Passwords[s.protocolName])) {
		if _, err := s.installAccount(ctx, user, false); err != nil {
			slog.Debug("a database lacks an account of the persona", "session", s.binding.SessionID, "error", err)
			s.logins.hasLocalAccounts.Store(errors.Is(err, errLockedOut) || ctx.Err() != nil) // A stopped server gets another attempt.
			return
		}
		s.addLoginUser(user)
	}
	s.logins.hasLocalAccounts.Store(true)
}
