package proxy

import (
	"context"
	"fmt"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// servesInOneSlot caches config.Deployment.ServesInOneSlot.
func (s *settings) servesInOneSlot(personaName string, protocolNames []string) bool {
	key := fmt.Sprint(protocolNames, personaName)
	result, isCached := s.slotSupport.Load(key)
	if !isCached {
		result = s.deployment.ServesInOneSlot(personaName, protocolNames)
		s.slotSupport.Store(key, result)
	}
	return result.(bool)
}

// bindListeners tells the decoys about the other services of the address. If the session's
// protocol shares a slot with some of those, it also chooses their common visit.
func (c *connection) bindListeners() {
	b := &c.binding
	listeners := c.visit.listeners
	if listeners == nil {
		return
	}
	names := c.settings.deployment.ListSlotProtocols(listeners)
	if !slices.Contains(names, b.Protocol) || !c.settings.servesInOneSlot(b.Persona, []string{b.Protocol}) {
		return
	}
	b.Listeners, b.Kernel = listeners, protocol.FindKernel(c.Persona(), "ssh")
	switch common := c.selectCommonProtocol(names); common {
	case "":
	case b.Protocol:
		b.VisitProtocol = b.Protocol
	default:
		c.visit.commonProtocol = common
		c.visit.protocolMember = c.server.visits.Join(*b, func(*visit.Member) {})
	}
}

// selectCommonProtocol takes the protocols of the address's slot. It returns "" unless they share the session's visit.
func (c *connection) selectCommonProtocol(names []string) string {
	if len(names) < 2 || !slices.Contains(names, c.binding.Protocol) || !c.sharesMachine() || !c.settings.servesInOneSlot(c.binding.Persona, names) {
		return ""
	}
	return names[0]
}

// joinCommonVisit precedes the first use of visitState.member. A visit that began before the
// address's services shared a slot has its writes under the session's own protocol, and continues there.
func (c *connection) joinCommonVisit() {
	v := &c.visit
	if v.commonProtocol == "" || v.member != nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
	defer cancel()
	switch state, _, err := v.protocolMember.ReadState(ctx); {
	case err != nil:
		c.reportVisitRefusal(err)
		c.refuseLogin(err)
	case !state.HasSlot() && !state.IsWritten():
		c.binding.VisitProtocol = v.commonProtocol
	}
	c.joinOwners()
}
