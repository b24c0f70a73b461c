package proxy

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

// restoreDelay lets a writer that has lost its owners, or its proxy, join its visit again.
const restoreDelay = 2 * time.Second

var errInvalidBackup = errors.New("the backup is incomplete or has another format")

type restoreRequest struct {
	ID uint64 `json:"id"`
	// Epoch fences the session's last owner, but not a takeover that has begun meanwhile.
	Epoch uint32 `json:"epoch"`
}

func buildRestoreRequest(lost visit.State) restoreRequest {
	return restoreRequest{ID: lost.Backup.ID, Epoch: lost.GetEpoch(lost.Writer) + 1}
}

// enterOrRestore is visit.Member.Enter. If the visit's writer has left only a backup, it has that copied to a slot.
// If it has left a missing slot that exists again, that is the visit's slot.
func (c *connection) enterOrRestore(ctx context.Context) (visit.State, error) {
	for hasWaited := false; ; {
		state, err := c.visit.member.Enter(ctx)
		lost := c.visit.member.GetStatus()
		if errors.Is(err, visit.ErrLost) && lost.MissingSlot != (visit.Slot{}) && ctx.Err() == nil && c.confirmSlot(lost.MissingSlot) == nil {
			c.visit.member.RestoreSlot(lost.MissingSlot)
			continue
		}
		if !errors.Is(err, visit.ErrLost) || !lost.HasBackup() || ctx.Err() != nil {
			return state, err
		}
		delay := restoreDelay
		if hasWaited || lost.Backup.IsFinal {
			holder, restoreErr := config.Find(c.server.settings.Load().deployment.Proxies, lost.Backup.Proxy)
			if restoreErr == nil {
				_, restoreErr = callNode(ctx, c.server.moves.proxies, restoreBackup, holder.Address, buildRestoreRequest(lost.State))
			}
			if restoreErr != nil && c.presumesWrites() {
				c.discardPresumedWrites(lost.Writer, restoreErr)
			} else if restoreErr != nil && !errors.Is(restoreErr, rpc.ErrUnavailable) {
				return state, fmt.Errorf("%w: restore its backup: %w", err, restoreErr)
			}
			delay = drainInterval
		}
		hasWaited = sleep.For(ctx, delay)
	}
}

// ensureRestoration returns once this proxy is the writer's member of the visit, for which other connections wait.
func (s *server) ensureRestoration(ctx context.Context, request restoreRequest) error {
	start, _ := s.backups.restorations.LoadOrStore(request.ID, sync.OnceValue(func() error {
		ctx, cancel := context.WithCancel(ctx)
		context.AfterFunc(ctx, func() { s.backups.restorations.Delete(request.ID) })
		r, err := s.loadBackup(ctx, request)
		if err != nil {
			cancel()
			return err
		}
		slog.Info("restoring a visit's writes from their backup", "session", r.binding.SessionID)
		if s.detachedCopyCount.Add(1) > detachedCopyLimit {
			time.AfterFunc(r.getVisitTimeout(), r.visit.copier.cancel)
		}
		go func() {
			defer cancel()
			r.waitForDetachedCopy()
		}()
		return nil
	}))
	return start.(func() error)()
}

// loadBackup returns a closed session without a socket, whose copy has started.
func (s *server) loadBackup(ctx context.Context, request restoreRequest) (*relay, error) {
	binding, err := s.readBackupBinding(request.ID)
	if err != nil {
		return nil, err
	}
	current := s.settings.Load()
	c := &connection{server: s, settings: current, binding: binding, profile: current.profiles[binding.Persona], adapter: current.adapters[binding.Protocol]}
	if c.identity, err = s.findIdentity(current, binding); err != nil {
		return nil, err
	}
	c.visit.member = s.visits.Join(binding, func(member *visit.Member) {
		status := member.GetStatus()
		if status.GetEpoch(binding.SessionID) > request.Epoch {
			c.hasMoved.Store(true)
		} else if status.HasSlot() {
			c.wakeRenewer(member)
		}
	})
	r := &relay{connection: c, policy: &policy{connection: c}, transcript: s.newTranscript(), closeReason: "restored"}
	if err = r.takeBackup(ctx, request); err == nil {
		err = r.readBackup(request.ID)
	}
	if err != nil {
		c.visit.member.Leave()
		return nil, errors.Join(err, r.transcript.Close())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The last owner may have reached the same epoch through a move that failed.
	r.owner.epoch, r.visit.copier.attemptCount = request.Epoch, copyLegNumber/2
	c.visit.member.KeepVisit()
	r.startCopyLocked()
	return r, nil
}

// takeBackup keeps the session's last owner from confirming a further write.
func (r *relay) takeBackup(ctx context.Context, request restoreRequest) error {
	ctx, cancel := context.WithTimeout(ctx, r.getVisitTimeout())
	defer cancel()
	r.visit.member.TakeOverWrites(request.Epoch)
	state, err := r.visit.member.WaitForChanges(ctx)
	if err != nil || state.Backup.ID != request.ID {
		return errors.Join(fmt.Errorf("%w: the visit has changed", rpc.ErrUnavailable), err)
	}
	size, err := r.server.backups.store.Seal(request.ID)
	r.visit.backup.position = backupPosition{Backup: state.Backup, fileSize: size}
	return err
}

// readBackup fills the relay's transcript up to the last state in the backup, and creates its machine.
func (r *relay) readBackup(id uint64) error {
	var state *session.CopyState
	for frame, err := range r.server.readBackupFrames(id) {
		if err != nil {
			return err
		}
		if frame.State != nil {
			state = frame.State
		}
	}
	if state == nil {
		return errInvalidBackup
	}
	for frame, err := range r.server.readBackupFrames(id) {
		for _, entry := range frame.Entries {
			if err == nil && r.transcript.Size() < state.TranscriptSize {
				err = r.transcript.Append(entry)
			}
		}
		if err != nil {
			return err
		}
	}
	r.machine = session.NewFromCopyState(state, r.policy, r.transcript)
	return nil
}

func (s *server) readBackupBinding(id uint64) (protocol.Binding, error) {
	next, stop := iter.Pull2(s.readBackupFrames(id))
	defer stop()
	switch frame, err, _ := next(); {
	case err != nil:
		return protocol.Binding{}, err
	case frame.Version != backupVersion:
		return protocol.Binding{}, fmt.Errorf("%w: its version is %d, expected %d", errInvalidBackup, frame.Version, backupVersion)
	default:
		return *frame.Binding, nil
	}
}

// readBackupFrames omits an incomplete last frame, which no reply has followed.
func (s *server) readBackupFrames(id uint64) iter.Seq2[backupFrame, error] {
	return func(yield func(backupFrame, error) bool) {
		file, err := s.backups.store.Open(id)
		if err != nil {
			yield(backupFrame{}, err)
			return
		}
		defer file.Close()
		for reader := bufio.NewReader(file); ; {
			var frame backupFrame
			err := gob.NewDecoder(reader).Decode(&frame)
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || !yield(frame, err) || err != nil {
				return
			}
		}
	}
}
