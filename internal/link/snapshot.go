package link

import (
	"encoding/binary"
	"errors"
	"io"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// A leg with TransferSnapshot has the position of a snapshot, a ChangeMessage, and then that snapshot as its output. A leg with TransferRestore
// creates a slot from one, which records may follow. Its host sends an empty message whenever its queue of restores has advanced, an end
// marker to ask for the snapshot, and another one when the slot works. That has protocol.Approximate if a server stays down.

// Transfer makes a leg carry a slot's snapshot instead of a session.
type Transfer string

// The directions of a transfer.
const (
	TransferSnapshot Transfer = "snapshot"
	TransferRestore  Transfer = "restore"
)

// ErrRestoreQueued is the reason for a refusal while the slot is being restored, or earlier restores make progress.
// The repeated request keeps its position, which Binding.StartTime determines.
var ErrRestoreQueued = errors.New("the restore is queued or in progress")

// ErrResumptionFailed is the reason for a refusal if the host cannot bring a suspended slot back. Such a slot has no session or program.
var ErrResumptionFailed = errors.New("cannot restore the suspended slot")

// ErrSlotInUse is the reason for the refusal of a snapshot of a slot whose sessions are not idle.
var ErrSlotInUse = errors.New("the slot is in use")

// ArchiveDelay is the time from a slot's last connection to its ArchiveJob. It saves the
// snapshots between the connections of a script, and lets the connection's programs end.
const ArchiveDelay = time.Second

// SessionIdleTime is how long no session of a slot must have had a message before a snapshot beside them.
const SessionIdleTime = 2 * time.Second

// ArchiveJob asks a proxy to store the snapshot of a slot at its visit's owners, if they call the visit dirty or have many changes.
type ArchiveJob struct {
	Slot visit.Slot `json:"slot"`
	Key  visit.Key  `json:"key"`
	// Ticket identifies the slot's latest use.
	Ticket uint64 `json:"ticket"`
	// HasLease is set if a session may still need the visit's log to replace the slot.
	HasLease bool `json:"has_lease,omitempty"`
	// IsRefresh also replaces the archive of a clean visit.
	IsRefresh bool `json:"refresh,omitempty"`
	// MinSpace is the owners' space for the visit below which the job takes no snapshot, since a recent one did not fit.
	MinSpace uint64 `json:"min_space,omitempty"`
}

// GenerationConn is implemented by a session that knows the RetainedSlot.Generation of its slot.
type GenerationConn interface {
	GetSlotGeneration() uint64
}

// GetSlotGeneration returns what the server's GenerationConn has reported at the open, or 0.
func (l *Leg) GetSlotGeneration() uint64 { return l.slotGeneration }

// encodeAccept returns the payload of frameAccept.
func encodeAccept(isRouted bool, session protocol.Conn) []byte {
	var value uint64
	if reporter, ok := session.(GenerationConn); ok {
		value = reporter.GetSlotGeneration() << 1
	}
	if isRouted {
		value |= 1
	}
	return binary.AppendUvarint(nil, value)
}

func decodeAccept(payload []byte) (isRouted bool, slotGeneration uint64) {
	value, _ := binary.Uvarint(payload)
	return value&1 != 0, value >> 1
}

// snapshotChunkSize bounds the data of a message of a snapshot.
const snapshotChunkSize = 128 << 10

// ReadSnapshotChunk returns the next message of snapshot. The last one has the flag protocol.End.
func ReadSnapshotChunk(snapshot io.Reader) (chunk protocol.Message, err error) {
	chunk.Data = make([]byte, snapshotChunkSize)
	size := 0
	for err == nil && size < len(chunk.Data) { // io.ReadFull would hide an io.ErrUnexpectedEOF of snapshot.
		var count int
		count, err = snapshot.Read(chunk.Data[size:])
		size += count
	}
	if chunk.Data = chunk.Data[:size]; err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
		chunk.Flags, err = protocol.End, nil
	}
	return chunk, err
}

// Snapshot is the output of a leg with TransferSnapshot.
type Snapshot struct {
	io.Reader
	// Generation is the slot's. The snapshot has its changes up to Sequence, and any later one applies to it.
	Generation, Sequence uint64
}

// ReceiveSnapshot reads the first output of leg.
func ReceiveSnapshot(leg *Leg) (Snapshot, error) {
	first, err := leg.Read()
	if err != nil {
		return Snapshot{}, rejectEOF(err)
	}
	position, err := DecodeChangeMessage(first)
	return Snapshot{Reader: &SnapshotReader{ReadChunk: leg.Read}, Generation: leg.GetSlotGeneration(), Sequence: position.Sequence}, err
}

// SnapshotReader reverses ReadSnapshotChunk. It returns io.EOF only after the last chunk.
type SnapshotReader struct {
	ReadChunk func() (protocol.Message, error)
	current   protocol.Message
}

func (r *SnapshotReader) Read(buffer []byte) (size int, err error) {
	for len(r.current.Data) == 0 {
		if r.current.Has(protocol.End) {
			return 0, io.EOF
		}
		if r.current, err = r.ReadChunk(); errors.Is(err, io.EOF) {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
	}
	size = copy(buffer, r.current.Data)
	r.current.Data = r.current.Data[size:]
	return size, nil
}
