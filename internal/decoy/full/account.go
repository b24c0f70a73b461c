package full

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/layout"
	"decoysplice/internal/protocol"
)

const (
	accountTimeout = 10 * time.Second
	// maxAccountSize keeps the answer within one message, also after its escaping.
	maxAccountSize = 128 << 10
)

// shellAccounts runs the script of a slot whose guest serves the shell itself.
var shellAccounts = &installedDaemon{daemon: &openSSHDaemon}

// ReadAccount implements decoy.AccountReader.
func (s *sandboxSlot) ReadAccount(ctx context.Context, binding protocol.Binding, query protocol.AccountQuery) (protocol.StoredAccount, error) {
	if databaseDaemons[binding.Protocol] != nil && s.findService(binding.Protocol) == nil {
		return protocol.StoredAccount{}, nil // It has only the persona's accounts, so a wrong password starts no server.
	}
	service, err := s.ensureService(binding.Protocol)
	if err != nil {
		return protocol.StoredAccount{}, err
	}
	return service.readAccount(ctx, binding, query)
}

// isBrokenByVisit follows the failure of a program in ctx. A timeout shows nothing about the visit's files or accounts.
func (s *slotService) isBrokenByVisit(ctx context.Context) bool {
	return ctx.Err() == nil && s.Probe(ctx) == nil
}

// readAccount runs programs that the attacker controls, who so controls the logins of this one visit.
func (s *slotService) readAccount(ctx context.Context, binding protocol.Binding, query protocol.AccountQuery) (protocol.StoredAccount, error) {
	ctx, cancel := context.WithTimeout(ctx, accountTimeout)
	defer cancel()
	server := s.daemon
	if server == nil {
		server = shellAccounts
	}
	if server.dialect != nil {
		return s.readSQLAccount(ctx, binding, query.User)
	}
	if server.accountScript == "" {
		return protocol.StoredAccount{}, nil
	}
	if query.Login != nil {
		verdict, err := s.logins.verdicts.getVerdict(ctx, newVerdictKey(binding, query), func() (protocol.LoginVerdict, error) {
			return s.checkLogin(ctx, binding, query)
		})
		if err != nil && s.isBrokenByVisit(ctx) {
			slog.Debug("the credential alone decides a login, because sshd cannot run", "error", err)
			err = nil
		}
		return protocol.StoredAccount{Verdict: verdict}, err
	}
	output, err := s.runLoginScript(ctx, server, server.accountScript, "LOGIN_USER="+query.User, "INITIAL_HASH="+layout.DerivePasswordHash(s.binding, query.User),
		"SOURCE="+binding.Source.Addr().Unmap().String(), "PASSWORD_HEX="+hex.EncodeToString(query.Password), fmt.Sprint("NEEDS_KEYS=", query.NeedsKeys),
		fmt.Sprint("HAS_EXISTED=", query.User == server.defaultLogin || s.hasLoggedIn(query.User)))
	if err != nil && s.isBrokenByVisit(ctx) {
		return protocol.StoredAccount{ScriptError: err.Error()}, nil
	}
	// With a single user id, sshd cannot separate its privileges.
	account := protocol.StoredAccount{HasServer: server.daemon == &openSSHDaemon && sandbox.HasIDRanges()}
	if query.NeedsKeys {
		for fields := strings.Split(string(output), "\x00"); len(fields) >= 2; fields = fields[2:] {
			account.KeyFiles = append(account.KeyFiles, protocol.KeyFile{Path: fields[0], Content: fields[1]})
		}
		return account, err
	}
	hash, result, _ := strings.Cut(string(output), "\n")
	account.PasswordHash, account.IsPasswordValid = hash, result == "valid"
	return account, err
}

// ReadAccount implements decoy.AccountReader.
func (s *speculativeSlot) ReadAccount(ctx context.Context, binding protocol.Binding, query protocol.AccountQuery) (protocol.StoredAccount, error) {
	if err := s.Claim(); err != nil {
		return protocol.StoredAccount{}, err
	}
	slot, err := s.ensureSlot(ctx)
	if err != nil {
		return protocol.StoredAccount{}, err
	}
	return slot.ReadAccount(ctx, binding, query)
}
