package decoyhost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/node/decoyhost/changefeed"
	"decoysplice/internal/node/decoyhost/snapshotgate"
	"decoysplice/internal/protocol"
)

const (
	// archiveTimeout bounds the saving and the restoring of a slot.
	archiveTimeout = 2 * time.Minute
	// exitTimeout is how long a session's programs get to exit after its end.
	exitTimeout, exitPollInterval = 2 * time.Second, 50 * time.Millisecond
)

// suspendableSlot is a decoy.Slot whose state can move to disk between its sessions.
type suspendableSlot struct {
	header      archiveHeader
	machine     *full.Machine
	store       *slotStore // nil if the host saves nothing
	generations *generationQueue
	restores    *restoreQueue
	// restoredBinding replaces that of header, if the slot was made from a snapshot.
	restoredBinding atomic.Pointer[protocol.Binding]
	// orphan is nil unless the slot was running when the previous process crashed.
	orphan *orphanedSlot
	// resumption is set from the start of a restore until a session has taken its result.
	resumption atomic.Pointer[resumption]
	// urgentCount counts the callers that wait in lockUrgently.
	urgentCount atomic.Int32
	// generation replaces that of header.
	generation atomic.Uint64
	// useCount counts sessions and other calls. It rises only with the mutex held.
	useCount  atomic.Int32
	snapshots snapshotgate.Gate
	changes   changefeed.Feed
	// useTime is the Unix time in nanoseconds at which the latest use ended.
	useTime     atomic.Int64
	isSuspended atomic.Bool
	// isLost is set if the slot was shut down and could not be saved, or if its archive is damaged.
	isLost atomic.Bool

	// mutex is held during a move and a snapshot. A slot has neither resident nor archivePath once it is closed.
	mutex       sync.Mutex
	resident    decoy.Slot
	archivePath string
	// recoveryTimeout is 0 unless the slot is to survive a crash.
	recoveryTimeout time.Duration
	// record is nil without resident. It may be read without the mutex.
	record atomic.Pointer[recoveryRecord]
}

// suspend succeeds if the slot is on disk afterwards. With isForced, a slot that has state
// outside its files is shut down, and is lost if even that fails.
func (s *suspendableSlot) suspend(isForced bool) error {
	err := s.saveWhenIdle(isForced)
	if err != nil && isForced {
		slog.Info("shutting a visit's slot down", "session", s.header.Binding.SessionID, "reason", err)
		err = s.saveResident(true, true)
	}
	if err == nil && isForced && s.isLost.Load() {
		return errors.New("an earlier shutdown could not save the slot")
	}
	return err
}

func (s *suspendableSlot) saveWhenIdle(isLastResort bool) error {
	for deadline := time.Now().Add(exitTimeout); ; time.Sleep(exitPollInterval) {
		err := s.saveResident(false, isLastResort)
		mayBeExiting := s.useCount.Load() > 0 || time.Since(time.Unix(0, s.useTime.Load())) < exitTimeout
		if !errors.Is(err, decoy.ErrSlotBusy) || !mayBeExiting || time.Now().After(deadline) {
			return err
		}
	}
}

func (s *suspendableSlot) saveResident(mayShutDown, isLastResort bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	savable, isSavable := s.resident.(decoy.SavableSlot)
	switch {
	case s.resident == nil:
		return nil
	case s.store == nil || !isSavable:
		return errors.ErrUnsupported
	case s.useCount.Load() > 0:
		return decoy.ErrSlotBusy
	}
	ctx, cancel := context.WithTimeout(context.Background(), archiveTimeout)
	defer cancel()
	save := savable.Save
	rebootable, isRebootable := s.resident.(decoy.RebootableSlot)
	isShutDown := mayShutDown && isRebootable
	if isShutDown {
		save = rebootable.ShutDown
	}
	err := save(ctx, func(write func(io.Writer) error) (err error) {
		if err = s.discardArchiveLocked(); err == nil {
			s.archivePath, err = s.store.writeArchive(s.getHeader(), isLastResort, write)
		}
		return err
	})
	if err != nil && !isShutDown {
		return err
	}
	if err := s.closeResidentLocked(); err != nil {
		slog.Warn("slot was not destroyed cleanly", "decoy", s.header.Description.Name.Decoy, "error", err)
	}
	s.isSuspended.Store(err == nil)
	s.isLost.Store(err != nil)
	return err
}

// discardArchiveLocked must succeed before a restored slot changes. A restart of the
// host would otherwise roll it back.
func (s *suspendableSlot) discardArchiveLocked() error {
	if s.archivePath == "" {
		return nil
	}
	if err := s.store.removeArchive(s.archivePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := atomicfile.SyncDirectory(s.store.directory); err != nil {
		return err
	}
	s.archivePath = ""
	return nil
}

func (s *suspendableSlot) endUse() {
	s.useTime.Store(time.Now().UnixNano())
	if record := s.record.Load(); s.useCount.Add(-1) == 0 && record != nil {
		record.markUnused()
	}
}

// getResident returns nil for a slot that is suspended or closed.
func (s *suspendableSlot) getResident() decoy.Slot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.resident
}

func (s *suspendableSlot) Open(ctx context.Context, binding protocol.Binding) (protocol.Conn, error) {
	resident, err := s.beginUse(ctx, binding)
	if err != nil {
		return nil, err
	}
	conn, err := resident.Open(ctx, binding)
	if err != nil {
		s.endUse()
		return nil, err
	}
	return &slotSession{Conn: conn, slot: s, gate: s.snapshots.OpenSession()}, nil
}

// slotSession is a use of its slot.
type slotSession struct {
	protocol.Conn
	slot *suspendableSlot
	gate *snapshotgate.Session
}

func (c *slotSession) Read() (protocol.Message, error) {
	output, err := c.Conn.Read()
	if err == nil {
		c.gate.RecordMessage()
	}
	return output, err
}

func (c *slotSession) Write(inputs ...protocol.Message) error {
	c.gate.AdmitInput()
	return c.Conn.Write(inputs...)
}

func (c *slotSession) Close() error {
	wasOpen := c.gate.Close()
	err := c.Conn.Close()
	if wasOpen {
		c.slot.endUse()
	}
	return err
}

// ReadAccount implements decoy.AccountReader.
func (s *suspendableSlot) ReadAccount(ctx context.Context, binding protocol.Binding, query protocol.AccountQuery) (protocol.StoredAccount, error) {
	resident, err := s.beginUse(ctx, binding)
	if err != nil {
		return protocol.StoredAccount{}, err
	}
	defer s.endUse()
	reader, ok := resident.(decoy.AccountReader)
	if !ok {
		return protocol.StoredAccount{}, fmt.Errorf("slot %d has no accounts", s.header.Description.ID)
	}
	return reader.ReadAccount(ctx, binding, query)
}

// Probe implements decoy.Prober.
func (s *suspendableSlot) Probe(ctx context.Context) error {
	return s.probeResident(ctx, s.getResident())
}

// probeBetweenMoves excludes a suspension, which would close the resident under the probe. The wait
// for a move does not use up its timeout.
func (s *suspendableSlot) probeBetweenMoves(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, openTimeout/2)
	defer cancel()
	return s.probeResident(ctx, s.resident)
}

func (s *suspendableSlot) probeResident(ctx context.Context, resident decoy.Slot) error {
	if s.isLost.Load() {
		return net.ErrClosed
	}
	if prober, ok := resident.(decoy.Prober); ok {
		return prober.Probe(ctx)
	}
	return nil
}

// ProbeServer implements decoy.ServerProber.
func (s *suspendableSlot) ProbeServer(ctx context.Context) error {
	if prober, ok := s.getResident().(decoy.ServerProber); ok {
		return prober.ProbeServer(ctx)
	}
	return nil
}

// detachArchive leaves the archive to the host's next process.
func (s *suspendableSlot) detachArchive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.archivePath = ""
}

func (s *suspendableSlot) Close() (err error) {
	s.lockUrgently()
	defer s.mutex.Unlock()
	if s.resident != nil {
		err = s.closeResidentLocked()
	}
	if s.archivePath != "" {
		err = errors.Join(err, s.store.removeArchive(s.archivePath))
	}
	s.archivePath = ""
	return err
}
