package protocol

import (
	"cmp"
	"slices"
)

// Listener is an open port of a public address.
type Listener struct {
	Port uint16 `json:"port"`
	// Protocol is the name that the deployment file gives the port.
	Protocol string `json:"protocol"`
}

// GetVisitProtocol returns the protocol that names the session's visit.
func (b Binding) GetVisitProtocol() string { return cmp.Or(b.VisitProtocol, b.Protocol) }

// SharesSlot reports whether the session's slot also serves other protocols of its address.
func (b Binding) SharesSlot() bool { return b.VisitProtocol != "" }

// SlotProtocols are those that one sandbox can serve together. The first that an address has names its visits.
var SlotProtocols = []string{"ssh", "postgres", "mysql"}

// SharesSlotWith reports whether the session's slot and visit are also those of protocolName.
func (b Binding) SharesSlotWith(protocolName string) bool {
	isListed := func(listener Listener) bool { return listener.Protocol == protocolName }
	return protocolName == b.VisitProtocol || b.SharesSlot() && slices.Contains(SlotProtocols, protocolName) && slices.ContainsFunc(b.Listeners, isListed)
}

// GetRoleDatabase returns the database that the SQL servers of the address have beyond the recorded ones, or "".
func (b Binding) GetRoleDatabase() string {
	if b.Role == nil {
		return ""
	}
	return b.Role.Database
}
