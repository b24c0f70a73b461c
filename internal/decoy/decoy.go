// Package decoy defines what the bundled emulators and the sandbox machine
// offer to the process that hosts them.
package decoy

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"decoysplice/internal/protocol"
)

// Emulator is a cheap decoy of one protocol. It is safe for concurrent use.
type Emulator interface {
	// Open starts a session with private state, which ends when the result is
	// closed.
	Open(binding protocol.Binding) (protocol.Conn, error)
}

// Sinkhole receives the connections that an emulator's session forwards.
type Sinkhole struct {
	// Directory holds the bodies of HTTP responses.
	Directory string
	// Report is optional. It gets the fields of an event.Egress, concurrently, and must not block.
	Report func(protocolName, destination, detail string)
	// ObserveInput is optional. It gets each input before the requests that it causes.
	ObserveInput func(protocol.Message)
}

// ForwardingEmulator is an Emulator whose sessions answer forwarded connections. Open uses the zero Sinkhole.
type ForwardingEmulator interface {
	OpenWithSinkhole(binding protocol.Binding, sinkhole Sinkhole) (protocol.Conn, error)
}

// Machine is a full machine. It is safe for concurrent use.
type Machine interface {
	// Acquire returns an unused slot for binding.Protocol that has taken the
	// identity in binding.
	Acquire(ctx context.Context, binding protocol.Binding) (Slot, error)
}

// Slot is one attacker's private state on a full machine.
type Slot interface {
	// Open starts a session. A returning attacker opens further sessions, which
	// may overlap.
	Open(ctx context.Context, binding protocol.Binding) (protocol.Conn, error)
	// Close ends the slot's sessions and destroys its state.
	Close() error
}

// AccountReader is a Slot in which an attacker can create credentials.
type AccountReader interface {
	ReadAccount(ctx context.Context, binding protocol.Binding, query protocol.AccountQuery) (protocol.StoredAccount, error)
}

// SpeculativeSlot is a Slot that yields to slots whose attacker waits, and may lack
// its resources, until it is claimed.
type SpeculativeSlot interface {
	// Claim returns when the slot has its resources. It is safe for concurrent use.
	Claim() error
}

// ErrSlotBusy reports that a slot still runs a session's programs or statements.
var ErrSlotBusy = errors.New("the slot is busy")

// StoreFunc stores the output of write, or fails and stores nothing.
type StoreFunc func(write func(archive io.Writer) error) error

// SavableSlot is a Slot that its machine can restore from an archive.
type SavableSlot interface {
	// Save needs a slot without sessions, and fails if that has state which no archive
	// holds. After a success, the slot can only be closed. After an error, it works as before.
	Save(ctx context.Context, store StoreFunc) error
}

// ErrSnapshotTorn reports that a program has run during a snapshot. The caller discards it, and repeats the call. That ends after a few times.
var ErrSnapshotTorn = errors.New("a program has run during the snapshot")

// SnapshotSlot is a Slot that can be copied to another machine with the same image.
type SnapshotSlot interface {
	// WriteSnapshot leaves the slot working. Its programs are frozen during the call, which an error of snapshot
	// ends. If they ran, the restored copy shows a reboot. With hasSession, it restarts no server.
	WriteSnapshot(ctx context.Context, hasSession bool, snapshot io.Writer) error
}

// RestoredSlot is a Slot that may have been restored without one of its servers.
type RestoredSlot interface {
	HasFailedServer() bool
}

// RecoveryRecord tells the host's next process about a slot in memory.
type RecoveryRecord interface {
	// Listen returns a SOCK_SEQPACKET socket to which that process connects. It precedes WriteState.
	Listen() (*os.File, error)
	// WriteState replaces the state. It fails only if an older state remains.
	WriteState(state []byte) error
	// ReportFailure logs why the slot would not survive a crash.
	ReportFailure(cause error)
}

// RecoverableSlot is a SavableSlot that can survive a crash of its host's process.
type RecoverableSlot interface {
	// EnableRecovery makes the slot wait up to timeout for the next process. It does not wait for
	// a speculative slot's resources. It can be repeated with the same record.
	EnableRecovery(record RecoveryRecord, timeout time.Duration)
}

// RebootableSlot is a SavableSlot that can give up the state which no archive holds.
type RebootableSlot interface {
	// ShutDown ends the slot's programs and saves its files. The restored slot shows a
	// reboot. Afterwards the slot can only be closed, even after an error.
	ShutDown(ctx context.Context, store StoreFunc) error
}
