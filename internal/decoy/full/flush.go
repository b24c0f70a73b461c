package full

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/decoy/sandbox"
)

const (
	// flushTimeout bounds a flush or a dumpScript, for which a login may have to wait.
	flushTimeout = 3 * time.Second
	// flushFailureLimit is the number of snapshots in a row that fail because a database could lack rows, since the cause
	// may be a brief lock. Later ones save the other files, and leave that database down at their restore.
	flushFailureLimit = 2
)

// serverFlush moves the confirmed writes of a slot's databases from their memory to their files, for one snapshot.
type serverFlush struct {
	slot   *sandboxSlot
	header *sandboxHeader
	// canRestart is set if no client would notice a restart of PostgreSQL.
	canRestart bool
	// cleanups run after the snapshot.
	cleanups []func()
}

// flushServers fails only for the first flushFailureLimit snapshots that would leave a database down.
func (f *serverFlush) flushServers(ctx context.Context, servers []*slotService) error {
	var err error
	programs := f.slot.sandbox.ListPrograms()
	for _, server := range servers {
		if server.daemon.dialect == nil || !slices.ContainsFunc(programs, server.isOwnProgram) {
			continue
		}
		flush := f.flushMariaDB
		switch {
		case !slices.ContainsFunc(programs, func(program sandbox.Program) bool { return server.isOwnProgram(program) && !program.IsStopped }):
			flush = f.skipStoppedServer
		case server.daemon.daemon == &postgresDaemon:
			flush = f.flushPostgres
		}
		if flushErr := flush(ctx, server); flushErr != nil {
			err = errors.Join(err, fmt.Errorf("flush %s: %w", server.daemon.program, flushErr))
		}
	}
	switch failureCount := &f.slot.flushFailureCount; {
	case err == nil:
		failureCount.Store(0)
	case failureCount.Add(1) <= flushFailureLimit || ctx.Err() != nil:
		return err
	case failureCount.Load() == flushFailureLimit+1:
		slog.Warn("a database will stay down if its slot's snapshot is restored", "session", f.slot.binding.SessionID, "reason", err)
	}
	return nil
}

func (f *serverFlush) finishFlush() {
	for _, cleanUp := range f.cleanups {
		cleanUp()
	}
}

// skipStoppedServer spares logins the wait for each flushTimeout.
func (f *serverFlush) skipStoppedServer(_ context.Context, server *slotService) error {
	f.header.UnflushedServers = append(f.header.UnflushedServers, server.protocolName)
	return errors.New("a signal has stopped all processes of the server")
}

// flushMariaDB leaves the decision about MEMORY tables without a dump to rebootScript.
func (f *serverFlush) flushMariaDB(ctx context.Context, server *slotService) (err error) {
	if err = server.runMaintenance(ctx, "", server.daemon.dialect.flush); err != nil {
		f.header.UnflushedServers = append(f.header.UnflushedServers, server.protocolName)
		return err
	}
	f.header.HasDump, err = dumpMemory(ctx, []*slotService{server})
	return err
}

// runMaintenance runs action for up to flushTimeout. An empty database selects any.
func (s *slotService) runMaintenance(ctx context.Context, database string, action func(*sqlSession) error) error {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	s.logins.mutex.RLock()
	defer s.logins.mutex.RUnlock()
	return s.runInDatabase(ctx, s.daemon.defaultLogin, database, action)
}

func dumpMemory(ctx context.Context, servers []*slotService) (hasDump bool, _ error) {
	for _, server := range servers {
		output, err := server.runFlushScript(ctx, server.daemon.dumpScript)
		if err != nil {
			return false, err
		}
		hasDump = hasDump || output == "dumped"
	}
	return hasDump, nil
}

// runFlushScript does nothing if scriptName is empty.
func (s *slotService) runFlushScript(ctx context.Context, scriptName string) (output string, _ error) {
	if scriptName == "" {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	printed, err := s.runLoginScript(ctx, s.daemon, scriptName)
	if err != nil {
		return "", fmt.Errorf("run %s: %w", scriptName, err)
	}
	return strings.TrimSpace(string(printed)), nil
}
