package proxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/visit"
)

// ChoosePassword implements protocol.Authenticator.
func (c *connection) ChoosePassword(user, password string) (isAccepted bool) {
	account := c.profile.persona.FindOpenAccount(c.binding.Protocol, user)
	if account == nil || password == "" || slices.Contains(account.Except, password) {
		return false
	}
	switch {
	case c.visit.member != nil:
	case c.settings.deployment.ReturnTTL > 0: // SMTP needs its visit only for this.
		c.visit.member = c.server.visits.Join(c.binding, func(*visit.Member) {})
	default:
		c.visit.member = visit.NewClient(nil).Join(c.binding, func(*visit.Member) {})
	}
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	member := cmp.Or(c.visit.protocolMember, c.visit.member)
	if _, _, err := member.ReadState(ctx); err != nil {
		c.reportVisitRefusal(err)
		c.refuseLogin(err)
		return false
	}
	return member.TryPassword(ctx, user, password, account.Attempt)
}

// refuseLogin closes the connection before its client gets a verdict, as a crash would.
func (c *connection) refuseLogin(cause error) {
	c.visit.loginErr = cause
	c.socket.Close()
}

// QueryAccount implements protocol.Authenticator.
func (c *connection) QueryAccount(query protocol.AccountQuery) (account protocol.StoredAccount) {
	c.joinLikelyVisit()
	// The second query waits for a host whose fault has interrupted the first.
	canRepeat := c.binding.Protocol == shell.Protocol
	for mustWait := false; c.sharesMachine() && c.visit.loginErr == nil; mustWait = true {
		state, err := c.findAccountSlot(mustWait)
		if err != nil {
			c.refuseLogin(err)
		}
		// An emulator can store a new key, whereas a change of a password escalates.
		if !state.HasSlot() && (state.Version == 0 || !query.NeedsKeys) {
			break
		}
		switch account, err = c.readAccount(state, query); {
		case errors.Is(err, errSlotRemoved):
			continue
		case canRepeat && (err != nil || account.ScriptError != "") && !errors.Is(err, visit.ErrLost) && c.socket.ctx.Err() == nil:
			canRepeat = false
			continue
		case err != nil:
			c.refuseLogin(err)
		case account.ScriptError != "": // A shell may still work, so the persona's accounts apply.
			c.Record(event.Refusal{Request: "account query", Detail: account.ScriptError})
		}
		break
	}
	return account
}

// findAccountSlot returns a state without a slot if only its log has changed the persona's accounts.
// With mustWait, it first waits for another connection's handoff.
func (c *connection) findAccountSlot(mustWait bool) (visit.State, error) {
	if c.relay.Load() != nil { // A session that changes its user has already entered the visit.
		return c.visit.member.GetStatus().State, nil
	}
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	state, isLocked, err := c.visit.member.ReadState(ctx)
	if err == nil {
		err = c.adoptIdentity(state)
	}
	if err != nil {
		c.reportVisitRefusal(err)
	}
	if lacksSlot := state.IsWritten() && !state.HasSlot(); lacksSlot || isLocked && mustWait {
		defer c.visit.member.Release()
		return c.waitForTurn()
	}
	return state, err
}

func (c *connection) readAccount(state visit.State, query protocol.AccountQuery) (account protocol.StoredAccount, _ error) {
	c.visit.queryCount++
	lease, err := c.openAccountQuery(state, query)
	if err != nil {
		return account, err
	}
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	context.AfterFunc(ctx, func() { lease.Close() })
	if !state.HasSlot() {
		if err := c.queryEmulator(ctx, lease, state.Version, query); err != nil {
			return account, err
		}
	}
	answer, err := lease.Read()
	for err == nil && !state.HasSlot() && answer.Kind != shell.KindAccountQuery {
		answer, err = lease.Read()
	}
	if err == nil {
		err = json.Unmarshal(answer.Data, &account)
	}
	return account, err
}

// openAccountQuery returns a lease in the visit's slot, or else on an emulator.
func (c *connection) openAccountQuery(state visit.State, query protocol.AccountQuery) (*pool.Lease, error) {
	if state.HasSlot() {
		return c.openInSlot(state, pool.Request{AccountQuery: &query}, -c.visit.queryCount)
	}
	request := pool.Request{Tier: protocol.Cheap, Binding: c.binding, GetRole: c.getRole, Exclude: c.appendExternalDecoys(nil)}
	request.Binding.Leg, request.Binding.Login = -c.visit.queryCount, protocol.Login{User: query.User}
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	return c.server.decoys.Open(ctx, request)
}

// queryEmulator sends the visit's deltas up to version, and then query.
func (c *connection) queryEmulator(ctx context.Context, emulator protocol.Conn, version uint64, query protocol.AccountQuery) error {
	for entry, err := range c.visit.member.ReadDeltas(ctx, 0, version, visit.WithoutPayloads) {
		if err == nil {
			err = emulator.Write(protocol.NewDelta(entry.Delta))
		}
		if err != nil {
			return err
		}
	}
	return emulator.Write(shell.NewAccountQuery(query))
}
