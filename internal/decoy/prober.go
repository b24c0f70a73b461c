package decoy

import "context"

// Prober is a slot, or an emulator's session, that can tell a slow command from
// its own hang.
type Prober interface {
	// Probe returns nil soon unless the decoy is hung or has failed, whatever
	// command it runs. It has no effect that an attacker can see.
	Probe(ctx context.Context) error
}

// ServerProber is a slot whose server can hang while the slot itself works.
type ServerProber interface {
	// ProbeServer returns nil soon unless the server is hung. The server may count it as a connection.
	ProbeServer(ctx context.Context) error
}

// Scheduled is an emulated session that shares its host's processors with others.
type Scheduled interface {
	// IsWaiting reports whether it waits for a processor, which is no hang.
	IsWaiting() bool
}
