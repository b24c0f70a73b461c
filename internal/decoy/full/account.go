package full

import (
	"context"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"time"

	"decoysplice/internal/decoy/sandbox/layout"
	"decoysplice/internal/protocol"
)

const (
	accountTimeout = 10 * time.Second
	// maxAccountSize keeps the answer within one message, also after its escaping.
	maxAccountSize = 128 << 10
)

// unavailableServer matches a client's messages for a database that is full or stopped.
var unavailableServer = regexp.MustCompile(`Too many connections|Can't connect|Lost connection|too many clients|remaining connection slots|database system is|Is the server running`)

// shellAccounts runs the script of a slot whose guest serves the shell itself.
var shellAccounts = &installedDaemon{daemon: &openSSHDaemon}

// ReadAccount implements decoy.AccountReader. The attacker controls the script's
// programs, and so the logins of this one visit.
func (s *sandboxSlot) ReadAccount(openContext context.Context, binding protocol.Binding, query protocol.AccountQuery) (protocol.StoredAccount, error) {
	ctx, cancel := context.WithTimeout(openContext, accountTimeout)
	defer cancel()
	server := s.daemon
	if server == nil {
		server = shellAccounts
	}
	if server.accountScript == "" {
		return protocol.StoredAccount{}, nil
	}
	output, err := s.runLoginScript(ctx, server, server.accountScript, "LOGIN_USER="+query.User, "INITIAL_HASH="+layout.DerivePasswordHash(binding),
		"SOURCE="+binding.Source.Addr().String(), "PASSWORD_HEX="+hex.EncodeToString(query.Password), fmt.Sprint("NEEDS_KEYS=", query.NeedsKeys),
		fmt.Sprint("HAS_EXISTED=", query.User == server.defaultLogin || s.hasLoggedIn(query.User)))
	if err != nil && ctx.Err() == nil && server.clientScript != "" && !unavailableServer.MatchString(err.Error()) && s.Probe(ctx) == nil {
		// The visit has removed every account that can read the others, so the persona's are unlikely to remain.
		return protocol.StoredAccount{PasswordHash: protocol.LockedPasswordHash}, nil
	}
	if err != nil && server.clientScript == "" && openContext.Err() == nil && s.Probe(openContext) == nil {
		return protocol.StoredAccount{ScriptError: err.Error()}, nil
	}
	firstLine, rest, _ := strings.Cut(string(output), "\n")
	if query.NeedsKeys {
		return protocol.StoredAccount{HomeDirectory: firstLine, AuthorizedKeys: rest}, err
	}
	return protocol.StoredAccount{PasswordHash: firstLine, IsPasswordValid: rest == "valid"}, err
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
