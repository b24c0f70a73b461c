package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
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
	if _, _, err := c.visit.member.ReadState(ctx); err != nil {
		c.reportVisitRefusal(err)
		c.refuseLogin(err)
		return false
	}
	return c.visit.member.TryPassword(ctx, user, password, account.Attempt)
}

// refuseLogin closes the connection before its client gets a verdict, as a crash would.
func (c *connection) refuseLogin(cause error) {
	c.visit.loginErr = cause
	c.socket.Close()
}

// QueryAccount implements protocol.Authenticator.
func (c *connection) QueryAccount(query protocol.AccountQuery) (account protocol.StoredAccount) {
	// The second query waits for a host whose fault has interrupted the first.
	canRepeat := c.binding.Protocol == "ssh"
	for mustWait := false; c.sharesMachine() && c.visit.loginErr == nil; mustWait = true {
		// An emulator can hold a new key, whereas a change of a password escalates.
		state, err := c.findAccountSlot(mustWait || query.NeedsKeys)
		if err != nil {
			c.refuseLogin(err)
		}
		if !state.HasSlot() {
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

// findAccountSlot returns a state without a slot if the persona's accounts apply. With
// mustWait, it first waits until the writes of other connections are in a slot.
func (c *connection) findAccountSlot(mustWait bool) (visit.State, error) {
	if c.relay.Load() != nil { // A session that changes its user has already entered the visit.
		return c.visit.member.GetStatus().State, nil
	}
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	state, isLocked, err := c.visit.member.ReadState(ctx)
	if err != nil {
		c.reportVisitRefusal(err)
	}
	if isLost := !isLocked && state.IsWritten() && !state.HasSlot(); isLost || isLocked && mustWait {
		defer c.visit.member.Release()
		return c.waitForTurn()
	}
	return state, err
}

func (c *connection) readAccount(state visit.State, query protocol.AccountQuery) (account protocol.StoredAccount, _ error) {
	c.visit.queryCount++
	lease, err := c.openInSlot(state, pool.Request{AccountQuery: &query}, -c.visit.queryCount)
	if err != nil {
		return account, err
	}
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	context.AfterFunc(ctx, func() { lease.Close() })
	answer, err := lease.Read()
	if err == nil {
		err = json.Unmarshal(answer.Data, &account)
	}
	return account, err
}
