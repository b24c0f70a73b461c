package decoyhost

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// resumption is the restore of a suspended slot. It outlives the open that has started it, so no
// timeout of an open depends on how long a restore takes.
type resumption struct {
	done chan struct{}
	err  error
}

// beginUse restores a suspended slot. After a success, the caller must call endUse. If the restore
// takes longer than progressInterval, it returns an error of restoreQueue.waitForTurn.
func (s *suspendableSlot) beginUse(ctx context.Context, binding protocol.Binding) (decoy.Slot, error) {
	if err := s.orphan.waitUntilSaved(ctx); err != nil {
		return nil, err
	}
	for {
		if err := s.waitForResumption(ctx); err != nil {
			return nil, err
		}
		if resident, err := s.useResident(); resident != nil || err != nil {
			return resident, err
		}
		if err := s.restores.waitForTurn(ctx, binding.StartTime); err != nil {
			return nil, err
		}
		started := &resumption{done: make(chan struct{})}
		if !s.resumption.CompareAndSwap(nil, started) {
			s.restores.finishRestore()
			continue
		}
		go func() {
			defer close(started.done)
			defer s.restores.finishRestore()
			if started.err = s.restoreArchive(); started.err != nil {
				slog.Warn("cannot restore a saved slot", "session", s.header.Binding.SessionID, "error", started.err)
			}
		}()
	}
}

func (s *suspendableSlot) waitForResumption(ctx context.Context) error {
	pending := s.resumption.Load()
	if pending == nil {
		return nil
	}
	select {
	case <-pending.done:
	case <-time.After(progressInterval):
		return link.ErrRestoreQueued
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if s.resumption.CompareAndSwap(pending, nil); pending.err != nil {
		return fmt.Errorf("%w: %w", link.ErrResumptionFailed, pending.err)
	}
	return nil
}

// useResident returns neither a slot nor an error if the slot is suspended.
func (s *suspendableSlot) useResident() (resident decoy.Slot, err error) {
	s.lockUrgently()
	defer s.mutex.Unlock()
	switch {
	case s.resident != nil:
		if err := s.discardArchiveLocked(); err != nil {
			return nil, fmt.Errorf("%w: %w", link.ErrResumptionFailed, err)
		}
		s.useCount.Add(1)
		resident = s.resident
	case s.archivePath == "":
		err = net.ErrClosed
	}
	return resident, err
}

func (s *suspendableSlot) restoreArchive() error {
	s.lockUrgently()
	defer s.mutex.Unlock()
	if s.resident != nil || s.archivePath == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), archiveTimeout)
	defer cancel()
	err := readArchive(s.archivePath, func(header archiveHeader, archive *bufio.Reader) (err error) {
		s.resident, err = s.machine.Restore(ctx, header.Binding, archive)
		return err
	})
	if err != nil {
		s.isLost.Store(isArchiveLost(s.archivePath, err))
		return err
	}
	s.isSuspended.Store(false)
	s.generation.Add(1)
	s.applyRecoveryLocked()
	s.generations.addSlot(s.getHeader().Description)
	return s.discardArchiveLocked()
}
