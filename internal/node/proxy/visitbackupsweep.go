package proxy

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/visit"
)

// backupSweepInterval is also the idle time from which a backup is compared with its visit.
const backupSweepInterval = time.Minute

// orphanedBackup is a backup that its visit names, and whose writer has left.
type orphanedBackup struct {
	// request is zero if the owners of the visit do not answer.
	request    restoreRequest
	isRestored bool
}

// countPendingCopies returns the number of departed visits for which a drain must wait.
func (s *server) countPendingCopies() int {
	count := int(s.detachedCopyCount.Load())
	if !s.moves.isDrained.Load() || s.backups.store.GetUsedSize() == 0 {
		return count
	}
	if orphanCount := s.backups.orphanCount.Load(); orphanCount != nil {
		return max(count, *orphanCount)
	}
	return max(count, 1)
}

// sweepBackups removes the idle backups that no visit names, until ctx ends. A drained
// proxy also restores the orphaned ones, once each, since that extends their visits.
func (s *server) sweepBackups(ctx context.Context) {
	var orphans map[uint64]orphanedBackup
	for sweepTime := time.Now(); sleep.For(ctx, drainInterval); {
		if !s.moves.isDrained.Load() {
			s.backups.orphanCount.Store(nil)
			if orphans = nil; time.Since(sweepTime) >= backupSweepInterval {
				s.inspectBackups(ctx, backupSweepInterval)
				sweepTime = time.Now()
			}
		} else if orphans == nil || time.Since(sweepTime) >= restoreDelay {
			found := s.inspectBackups(ctx, 0)
			for id, orphan := range found {
				isConfirmed := orphan.request.ID == id && orphans[id].request == orphan.request
				orphan.isRestored = orphans[id].isRestored || isConfirmed && s.ensureRestoration(ctx, orphan.request) == nil
				found[id] = orphan
			}
			orphans, sweepTime = found, time.Now()
			s.backups.orphanCount.Store(new(len(found)))
		}
	}
}

// inspectBackups removes the unused backups that have not grown for idleTime, and returns the orphaned ones.
func (s *server) inspectBackups(ctx context.Context, idleTime time.Duration) map[uint64]orphanedBackup {
	orphans := map[uint64]orphanedBackup{}
	sizes, lastErr := s.backups.store.ListIdle(idleTime)
	for id, size := range sizes {
		state, isLocked, err := s.readBackupVisit(ctx, id)
		switch {
		case errors.Is(err, visit.ErrNoQuorum):
			orphans[id] = orphanedBackup{}
		case err != nil && !errors.Is(err, errInvalidBackup):
		case isLocked: // The holder of the token may be the writer, which extends its backup at its next write.
		case state.Backup.ID == id:
			orphans[id] = orphanedBackup{request: buildRestoreRequest(state)}
		default:
			err = s.backups.store.Remove(id, size)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			lastErr = err
		}
	}
	if lastErr != nil {
		s.visitWarnings.Do(func() { slog.Warn("backups of transcripts were not compared with their visits", "error", lastErr) })
	}
	return orphans
}

// readBackupVisit is visit.Member.ReadState for the visit of a backup.
func (s *server) readBackupVisit(ctx context.Context, id uint64) (state visit.State, isLocked bool, _ error) {
	binding, err := s.readBackupBinding(id)
	if err != nil {
		return state, false, err
	}
	binding.SessionID = record.NewSessionID().String()
	member := s.visits.Join(binding, func(*visit.Member) {})
	defer member.Leave()
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	return member.ReadState(ctx)
}
