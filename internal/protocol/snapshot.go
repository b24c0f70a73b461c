package protocol

import (
	"net"

	"decoysplice/internal/base/snapshot"
)

// An attacker-facing Conn moves to another proxy through package snapshot, while its Read waits for
// the socket, is in a call of its Host that parks it, or is not running, and no Write is running. The
// copy starts a new Read, so whatever Read has consumed must be in the Conn's fields by then.
//
// A write to the socket does not wait for the network. A Conn that writes outside of Read and Write
// refuses a snapshot with snapshot.ErrBusy meanwhile. Any other error leaves the session without a standby
// until the next snapshot succeeds.

// Parker is a Host that takes snapshots. WorkLimiter.RunLimitedWork parks the reader too.
type Parker interface {
	// ParkDuring lets a snapshot be taken while Read is in wait, which depends on the session's progress.
	ParkDuring(wait func())
}

// ParkDuring calls wait, through host if that is a Parker. The caller holds no lock.
func ParkDuring(host Host, wait func()) {
	if parker, ok := host.(Parker); ok {
		parker.ParkDuring(wait)
	} else {
		wait()
	}
}

// NameExternals returns the externals of a Conn that Accept made from socket and host.
func NameExternals(socket net.Conn, host Host) *snapshot.Externals {
	externals := &snapshot.Externals{}
	externals.Add("socket", socket)
	externals.Add("host", host)
	return externals
}
