package proxy

import (
	"context"
	"fmt"
	"slices"
	"time"

	"decoysplice/internal/persona"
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

// hasCheapDecoy is false for a persona that has been removed or renamed.
func (s *settings) hasCheapDecoy(personaName, protocolName string) bool {
	for _, host := range s.deployment.ListDecoyHosts() {
		for _, decoy := range host.Decoys {
			if decoy.Tier == protocol.Cheap && decoy.Persona == personaName && host.ServesProtocol(decoy, protocolName) {
				return true
			}
		}
	}
	return false
}

// findRole decodes the role of identity unless it is a current one.
func (s *settings) findRole(identity visit.Identity) (*persona.Role, error) {
	for role, encoded := range s.encodedRoles {
		if encoded == identity.Role {
			return role, nil
		}
	}
	return identity.DecodeRole()
}

// bindAddress gives a new connection the machine that its settings describe, in the visit of visitProtocol.
func (c *connection) bindAddress(visitProtocol string) {
	b, v := &c.binding, &c.visit
	b.Persona, b.Hostname, b.BootTime = v.addressPersona, c.identity.Hostname, c.identity.BootTime
	isBundled := (c.Persona().Variety || v.listeners != nil) && c.settings.servesInOneSlot(b.Persona, []string{b.Protocol})
	b.IsVaried, b.Listeners, b.VisitProtocol, c.role = isBundled && c.Persona().Variety, nil, "", nil
	if b.IsVaried {
		c.role = v.addressRole
	}
	if isBundled && slices.Contains(c.settings.deployment.ListSlotProtocols(v.listeners), b.Protocol) {
		b.Listeners = v.listeners
	}
	if visitProtocol != b.Protocol || visitProtocol == v.commonProtocol {
		b.VisitProtocol = visitProtocol
	}
	c.bindKernel()
	v.identity = visit.NewIdentity(*b, c.settings.encodedRoles[c.role])
}

// bindKernel uses the current persona, as the emulators do.
func (c *connection) bindKernel() {
	b := &c.binding
	protocolName := b.Protocol
	if len(b.Listeners) > 0 {
		protocolName = "ssh"
	}
	b.Kernel = protocol.FindKernel(c.settings.findPersona(b.Persona), protocolName)
}

// adoptHostname gives Telnet's login prompt the name of the visit's machine. Silent owners delay it only briefly, since the login waits for them.
func (c *connection) adoptHostname() {
	const timeout = 500 * time.Millisecond
	if c.binding.Frontend == "" || !c.sharesMachine() {
		return
	}
	ctx, cancel := context.WithTimeout(c.socket.ctx, timeout)
	defer cancel()
	if state, _, err := c.visit.member.ReadState(ctx); err == nil && c.adoptIdentity(state) == nil && c.binding.Hostname != c.identity.Hostname {
		c.identity = new(*c.identity)
		c.identity.Hostname = c.binding.Hostname
	}
}

// adoptIdentity gives a session that has no leg yet the machine on which the visit of state has begun.
func (c *connection) adoptIdentity(state visit.State) error {
	if !state.HasIdentity() || state.Identity == c.visit.identity {
		return nil
	}
	role, err := c.settings.findRole(state.Identity)
	if err != nil {
		return err
	}
	if r := c.relay.Load(); r != nil { // It is dormant.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.commits.encoder.origin = nil
	}
	b := &c.binding
	addressPersona := b.Persona
	if err := state.Identity.ApplyTo(b); err != nil {
		return err
	}
	if b.Persona != addressPersona && !c.settings.hasCheapDecoy(b.Persona, b.Protocol) {
		b.Persona = addressPersona
	}
	c.bindKernel()
	c.visit.identity, c.role = state.Identity, role
	return nil
}
