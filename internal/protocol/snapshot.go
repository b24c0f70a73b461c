package protocol

import (
	"net"

	"decoysplice/internal/base/snapshot"
)

// An attacker-facing Conn moves to another proxy through package snapshot, while
// its Read is blocked in a read of the socket and no Write is running. The copy
// starts a new Read, so whatever Read has consumed must be in the Conn's fields.

// Freezer is a Conn whose Write can block outside the socket.
type Freezer interface {
	// SetFrozen makes Write buffer its messages and return, while isFrozen is set.
	SetFrozen(isFrozen bool)
}

// NameExternals returns the externals of a Conn that Accept made from socket and host.
func NameExternals(socket net.Conn, host Host) *snapshot.Externals {
	externals := &snapshot.Externals{}
	externals.Add("socket", socket)
	externals.Add("host", host)
	return externals
}
