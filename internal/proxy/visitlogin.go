package proxy

import (
	"context"
	"encoding/json"
	"slices"

	"decoysplice/internal/agent/visit"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/proxy/pool"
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
		c.visit.member = c.server.visits.Join(c.binding, func() {})
	default:
		c.visit.member = visit.NewClient(nil).Join(c.binding, func() {})
	}
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	c.visit.member.ReadRecord(ctx)
	return c.visit.member.TryPassword(ctx, user, password, account.Attempt)
}

// QueryAccount implements protocol.Authenticator. If the slot cannot answer, the
// persona's accounts apply.
func (c *connection) QueryAccount(query protocol.AccountQuery) (account protocol.StoredAccount) {
	if !c.sharesMachine() {
		return account
	}
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	record, isLocked := c.visit.member.ReadRecord(ctx)
	// An emulator can hold a new key, whereas a change of a password escalates.
	if isLocked && query.NeedsKeys {
		record, _ = c.visit.member.Enter(ctx) // After an error, record has no slot.
		c.visit.member.Release()
	}
	if !record.HasSlot() {
		return account
	}
	if err := c.readAccount(ctx, pool.Request{Slot: record.Slot, AccountQuery: &query}, &account); err != nil {
		c.Record(event.Refusal{Request: "account query", Detail: err.Error()})
	}
	return account
}

func (c *connection) readAccount(ctx context.Context, request pool.Request, account *protocol.StoredAccount) error {
	c.visit.queryCount++
	lease, err := c.openInSlot(request, -c.visit.queryCount)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { lease.Close() })
	answer, err := lease.Read()
	if err != nil {
		return err
	}
	return json.Unmarshal(answer.Data, account)
}
