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
	"decoysplice/internal/protocol"
)

// openSnapshot serves link.TransferSnapshot. It writes the snapshot to a buffer first, so that the
// slot's programs do not stay frozen for as long as the network takes.
func (a *agentHandler) openSnapshot(ctx context.Context, request link.OpenRequest) (protocol.Conn, error) {
	slot, store := a.findSlot(request.SlotID), a.host.store
	if slot == nil || store == nil {
		return nil, fmt.Errorf("slot %d does not exist, or cannot be saved", request.SlotID)
	}
	if request.IsEarly && !slot.isAtRest(ctx) {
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
			conn.generation, err = slot.writeSnapshot(request.IdleSession, snapshot)
			return err
		})
		if err == nil {
			conn.snapshot = conn.buffer.newReader()
			return conn, nil
		}
		if conn.Close(); !errors.Is(err, decoy.ErrSnapshotTorn) {
			return nil, err
		}
	}
}

// writeSnapshot fails if the slot has a session other than idleSession, or as soon as one waits for it or has an input.
func (s *suspendableSlot) writeSnapshot(idleSession link.Ownership, output io.Writer) (generation uint64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), archiveTimeout)
	defer cancel()
	s.mutex.Lock()
	generation = s.getStoredGenerationLocked()
	if path := s.archivePath; s.resident == nil && path != "" {
		s.mutex.Unlock() // An archive never changes.
		err = readArchive(path, func(header archiveHeader, archive *bufio.Reader) error {
			return s.machine.ConvertArchive(ctx, header.Binding, archive, output)
		})
		s.noteConversionResult(path, err)
		return generation, err
	}
	defer s.mutex.Unlock()
	source, isSupported := s.resident.(decoy.SnapshotSlot)
	if !isSupported {
		return 0, net.ErrClosed
	}
	writer := yieldingWriter{output: output, slot: s, inputCount: s.inputCount.Load()}
	useCount := s.useCount.Load()
	if useCount > 1 || useCount == 1 && !s.hasSession(idleSession) {
		return 0, link.ErrSlotInUse
	}
	if err = source.WriteSnapshot(ctx, useCount > 0, writer); errors.Is(err, decoy.ErrSlotBusy) || writer.isOutdated() {
		err = link.ErrSlotInUse
	}
	return generation, err
}

func (s *suspendableSlot) isAtRest(ctx context.Context) bool {
	programs, hasPrograms := s.getResident().(decoy.ProgramSlot)
	return s.useCount.Load() == 0 && (!hasPrograms || programs.IsAtRest(ctx))
}

func (s *suspendableSlot) hasSession(expected link.Ownership) bool {
	for session := range s.sessions.Range {
		if expected != (link.Ownership{}) && session.(*slotSession).getOwnership() == expected {
			return true
		}
	}
	return false
}

// lockUrgently takes the mutex, and makes a snapshot that holds it fail.
func (s *suspendableSlot) lockUrgently() {
	s.urgentCount.Add(1)
	defer s.urgentCount.Add(-1)
	s.mutex.Lock()
}

type yieldingWriter struct {
	output     io.Writer
	slot       *suspendableSlot
	inputCount uint64
}

// isOutdated reports whether a session may have changed the slot during the snapshot.
func (w yieldingWriter) isOutdated() bool { return w.slot.inputCount.Load() != w.inputCount }

func (w yieldingWriter) Write(data []byte) (int, error) {
	if w.slot.urgentCount.Load() > 0 || w.isOutdated() {
		return 0, link.ErrSlotInUse
	}
	return w.output.Write(data)
}

// snapshotConn implements link.GenerationConn.
type snapshotConn struct {
	buffer *snapshotBuffer
	// snapshot is nil after the last chunk.
	snapshot   io.Reader
	generation uint64
}

func (c *snapshotConn) Read() (protocol.Message, error) {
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
