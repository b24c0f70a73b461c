package decoyhost

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/klauspost/compress/zstd"

	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/node/decoyhost/snapshotgate"
	"decoysplice/internal/protocol"
)

// openSnapshot serves link.TransferSnapshot. It writes the snapshot to a buffer first, so that the
// slot's programs do not stay frozen for as long as the network takes.
func (a *agentHandler) openSnapshot(ctx context.Context, request link.OpenRequest) (protocol.Conn, error) {
	slot, store := a.findSlot(request.SlotID), a.host.store
	if slot == nil || store == nil {
		return nil, fmt.Errorf("slot %d does not exist, or cannot be saved", request.SlotID)
	}
	priority := snapshotgate.PriorityNormal
	if request.IsUrgent && slot.changes.MayResume() {
		priority = snapshotgate.PriorityUrgent
	}
	if !slot.snapshots.IsOpen(int(slot.useCount.Load()), priority) { // A busy slot does not wait for an encoder.
		return nil, link.ErrSlotInUse
	}
	endTurn, err := store.snapshotTurns.waitForTurn(ctx, slot.header.Binding.Source.Addr())
	if err != nil {
		return nil, err
	}
	defer endTurn()
	var encoder *zstd.Encoder
	select {
	case encoder = <-store.snapshotEncoders:
		defer func() { store.snapshotEncoders <- encoder }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for {
		conn := &snapshotConn{buffer: store.newSnapshotBuffer()}
		err := encodeArchive(conn.buffer, encoder, slot.getHeader(), func(snapshot io.Writer) (err error) {
			conn.generation, conn.sequence, err = slot.writeSnapshot(snapshot, priority)
			return err
		})
		if err == nil {
			conn.snapshot = conn.buffer.newReader()
			return conn, nil
		}
		if conn.Close(); !errors.Is(err, decoy.ErrSnapshotTorn) {
			return nil, err
		}
		if priority == snapshotgate.PriorityUrgent {
			priority = snapshotgate.PriorityRepeated
		}
	}
}

// writeSnapshot fails unless the slot's gate is open, and as soon as a session waits to open or interrupts it.
func (s *suspendableSlot) writeSnapshot(output io.Writer, priority snapshotgate.Priority) (generation, sequence uint64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), archiveTimeout)
	defer cancel()
	s.mutex.Lock()
	generation = s.getStoredGenerationLocked()
	if path := s.archivePath; s.resident == nil && path != "" {
		sequence = s.changes.DropResident()
		s.mutex.Unlock() // An archive never changes.
		err = readArchive(path, func(header archiveHeader, archive *bufio.Reader) error {
			return s.machine.ConvertArchive(ctx, header.Binding, archive, output)
		})
		s.noteConversionResult(path, err)
		return generation, sequence, err
	}
	defer s.mutex.Unlock()
	source, isSupported := s.resident.(decoy.SnapshotSlot)
	if !isSupported {
		return 0, 0, net.ErrClosed
	}
	attempt, isBegun := s.snapshots.BeginSnapshot(int(s.useCount.Load()), priority)
	if !isBegun {
		return 0, 0, link.ErrSlotInUse
	}
	defer attempt.End()
	sequence, err = s.changes.TakeSnapshot(attempt.HasSession, func() error {
		return source.WriteSnapshot(ctx, attempt.HasSession, yieldingWriter{output: output, slot: s, attempt: attempt})
	})
	if err != nil && attempt.IsInterrupted() {
		err = link.ErrSlotInUse
	}
	return generation, sequence, err
}

// lockUrgently takes the mutex, and makes a snapshot that holds it fail.
func (s *suspendableSlot) lockUrgently() {
	s.urgentCount.Add(1)
	defer s.urgentCount.Add(-1)
	s.mutex.Lock()
}

type yieldingWriter struct {
	output  io.Writer
	slot    *suspendableSlot
	attempt snapshotgate.Snapshot
}

func (w yieldingWriter) Write(data []byte) (int, error) {
	if w.slot.urgentCount.Load() > 0 || w.attempt.IsInterrupted() {
		return 0, link.ErrSlotInUse
	}
	return w.output.Write(data)
}

// snapshotConn implements link.GenerationConn.
type snapshotConn struct {
	buffer *snapshotBuffer
	// snapshot is nil after the last chunk.
	snapshot             io.Reader
	generation, sequence uint64
	hasSentSequence      bool
}

func (c *snapshotConn) Read() (protocol.Message, error) {
	if !c.hasSentSequence {
		c.hasSentSequence = true
		return link.ChangeMessage{Sequence: c.sequence}.Encode(), nil
	}
	if c.snapshot == nil {
		return protocol.Message{}, io.EOF
	}
	chunk, err := link.ReadSnapshotChunk(c.snapshot)
	if chunk.Has(protocol.End) {
		c.snapshot = nil
	}
	return chunk, err
}

func (c *snapshotConn) GetSlotGeneration() uint64     { return c.generation }
func (*snapshotConn) Write(...protocol.Message) error { return errors.ErrUnsupported }
func (c *snapshotConn) Close() error                  { return c.buffer.Close() }
