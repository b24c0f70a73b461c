package proxy

import (
	"context"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// A database session belongs to the visit of its own protocol, or to that of an earlier one of protocol.SlotProtocols
// which shares its slot. The settings decide that only for a visit that has not begun, since they can change.
//
// The choice is made with the token of the own protocol's visit, which all sessions of that protocol pass. A session that
// stays there keeps the token until it has changed the state. One that moves on first begins the other visit.

// selectCommonProtocol takes the protocols of the address's slot. It returns "" unless they share the session's visit.
func (c *connection) selectCommonProtocol(names []string) string {
	if len(names) < 2 || !slices.Contains(names, c.binding.Protocol) || !c.sharesMachine() || !c.settings.servesInOneSlot(c.binding.Persona, names) {
		return ""
	}
	return names[0]
}

func (c *connection) mayJoinOtherProtocol() bool {
	return c.sharesMachine() && slices.Index(protocol.SlotProtocols, c.binding.Protocol) > 0
}

// admitsSession reports whether the session may use the visit of visitProtocol, which has state and is not its own protocol's.
func (c *connection) admitsSession(visitProtocol string, state visit.State) bool {
	if !state.HasIdentity() {
		return visitProtocol == c.visit.commonProtocol
	}
	var stored protocol.Binding
	return state.Identity.ApplyTo(&stored) == nil && stored.SharesSlotWith(c.binding.Protocol)
}

// findVisitProtocol returns the protocol that names the session's visit, if that of its own has not begun.
func (c *connection) findVisitProtocol(ctx context.Context) (string, error) {
	key := visit.NewKey(c.binding)
	names := protocol.SlotProtocols[:slices.Index(protocol.SlotProtocols, c.binding.Protocol)]
	observers := make([]*visit.Member, len(names))
	for index, name := range names {
		key.Protocol = name
		observers[index] = c.server.visits.Observe(key)
		defer observers[index].Leave()
	}
	found := c.binding.Protocol
	for index, name := range slices.Backward(names) {
		switch state, _, err := observers[index].ReadState(ctx); {
		case err != nil:
			return "", err
		case !c.admitsSession(name, state):
		case state.HasBegun():
			return name, nil
		default:
			found = name
		}
	}
	return found, nil
}

// switchVisit makes visitState.member one of the visit of visitProtocol.
func (c *connection) switchVisit(visitProtocol string) {
	v := &c.visit
	if visitProtocol == c.binding.GetVisitProtocol() {
		return
	}
	if v.member != v.protocolMember {
		v.member.Leave()
	}
	c.bindAddress(visitProtocol)
	if v.member = v.protocolMember; visitProtocol != c.binding.Protocol {
		c.joinOwners()
	}
}

// selectVisit switches to the session's visit. The choice is final only with needsToken.
func (c *connection) selectVisit(needsToken bool) error {
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	own, visitProtocol := c.visit.protocolMember, c.binding.Protocol
	state, _, err := own.ReadState(ctx)
	if err == nil && needsToken && !state.HasBegun() {
		state, err = own.Enter(ctx)
	}
	if err == nil && !state.HasBegun() {
		visitProtocol, err = c.findVisitProtocol(ctx)
	}
	if err != nil {
		c.reportVisitRefusal(err)
		return err
	}
	c.switchVisit(visitProtocol)
	return nil
}

// joinLikelyVisit precedes an account query. It takes no token, which would hand another session off for a wrong password.
func (c *connection) joinLikelyVisit() {
	if c.visit.protocolMember == nil || c.visit.hasEntered || c.visit.loginErr != nil {
		return
	}
	if err := c.selectVisit(false); err != nil {
		c.refuseLogin(err)
	}
}

// enterSelectedVisit is waitForTurn in the session's visit, after which the session's key and identity are final.
func (c *connection) enterSelectedVisit() (state visit.State, err error) {
	if c.visit.protocolMember != nil && !c.visit.hasEntered {
		state, err = c.enterAnyProtocol()
	} else {
		state, err = c.waitForTurn()
	}
	if err == nil {
		c.visit.hasEntered = true
		c.visit.member.SetIdentity(c.visit.identity)
	}
	return state, err
}

func (c *connection) enterAnyProtocol() (visit.State, error) {
	for {
		if err := c.selectVisit(true); err != nil {
			return visit.State{}, err
		}
		switch state, err := c.waitForTurn(); {
		case err != nil || c.visit.member == c.visit.protocolMember:
			return state, err
		case c.admitsSession(c.binding.VisitProtocol, state):
			return state, c.beginCommonVisit()
		}
	}
}

// beginCommonVisit lets the next session of the protocol choose, once it would find this one's visit.
func (c *connection) beginCommonVisit() error {
	v := &c.visit
	defer v.protocolMember.Release()
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	v.member.SetIdentity(v.identity)
	v.member.StoreIdentity()
	_, err := v.member.WaitForChanges(ctx)
	return err
}
