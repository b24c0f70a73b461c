package full

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/decoy/sandbox"
)

const (
	// A checkpoint that finds the disk full ends the server. It can copy the whole template, and create WAL segments.
	checkpointBytes, checkpointInodeCount = 64 << 20, 2048
	// walWriterTitle is part of that process's command line, and walWriterDelayName the variable of wal_writer_delay.
	walWriterTitle, walWriterDelayName = ": walwriter", "WalWriterDelay"
)

var errNoCheckpointSpace = errors.New("the slot's disk is too full for a checkpoint")

// flushPostgres leaves the decision about unlogged tables without a restart or a dump to rebootScript.
func (f *serverFlush) flushPostgres(ctx context.Context, server *slotService) error {
	d, box := server.daemon, f.slot.sandbox
	asyncCommitHash, _ := server.hashAsyncCommits() // After an error, no commit counts as flushed.
	checkpointErr := errNoCheckpointSpace
	if freeBytes, freeInodeCount := box.ReadFreeDiskSpace(); freeBytes >= checkpointBytes && freeInodeCount >= checkpointInodeCount {
		checkpointErr = server.runMaintenance(ctx, "", d.dialect.flush)
	}
	output, scriptErr := server.runFlushScript(ctx, d.unloggedScript)
	mayHaveUnloggedRows := output == "stop" || scriptErr != nil
	// A server that fails a checkpoint for another reason may not start again.
	if output == "stop" && f.canRestart && (checkpointErr == nil || errors.Is(checkpointErr, errLockedOut)) && d.stop(ctx, box, "KEEPS_CONFIGURATION=true") == nil {
		f.cleanups = append(f.cleanups, func() {
			ctx, cancel := context.WithTimeout(box.GetContext(), startTimeout) // The snapshot may have used up its own.
			defer cancel()
			if err := d.resume(ctx, box); err != nil {
				slog.Warn("a database has not started again after a snapshot", "session", f.slot.binding.SessionID, "error", err)
			}
		})
		return nil
	}
	if checkpointErr != nil {
		if err := d.waitForWALWriter(ctx, box); err != nil {
			f.header.UnflushedServers = append(f.header.UnflushedServers, server.protocolName)
			return errors.Join(checkpointErr, err)
		}
	}
	if server.asyncCommits.flushedHash = asyncCommitHash; !mayHaveUnloggedRows {
		return nil
	}
	if checkpointErr != nil {
		return checkpointErr
	}
	f.cleanups = append(f.cleanups, func() { server.removeUnloggedDump(ctx) })
	err := server.dumpUnloggedTables(ctx)
	f.header.HasUnloggedDump = err == nil
	return err
}

// waitForWALWriter needs neither a connection nor free space. The WAL writer stores an asynchronous commit within three of
// its cycles, and has completed one if it sleeps at two instants that are more than wal_writer_delay apart.
func (d *installedDaemon) waitForWALWriter(ctx context.Context, box *sandbox.Sandbox) error {
	const cycleCount, margin = 3, 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	for sleepCount := 0; ; {
		writer, isRunning := box.FindProgram(walWriterTitle)
		if !isRunning { // The server has crashed, and has dropped its buffers.
			return nil
		}
		delay := margin
		if !writer.IsRunnable && !writer.IsStopped {
			if sleepCount++; sleepCount > cycleCount {
				return nil
			}
			cycleDelay, err := d.readWALWriterDelay(box)
			if err != nil {
				return fmt.Errorf("read wal_writer_delay: %w", err)
			}
			delay += cycleDelay
		}
		if !sleep.For(ctx, delay) {
			return fmt.Errorf("the WAL writer has not completed %d cycles within %s", cycleCount, flushTimeout)
		}
	}
}

func (d *installedDaemon) readWALWriterDelay(box *sandbox.Sandbox) (time.Duration, error) {
	symbol, isExported := d.symbols.variables[walWriterDelayName]
	if !isExported {
		return 0, fmt.Errorf("%s does not export %s", d.program, walWriterDelayName)
	}
	memory, err := box.OpenMemory(d.program, walWriterTitle)
	if err != nil {
		return 0, err
	}
	defer memory.Close()
	var milliseconds [4]byte
	_, err = memory.ReadAt(milliseconds[:], memory.BaseAddress+int64(symbol.Value))
	return time.Duration(binary.NativeEndian.Uint32(milliseconds[:])) * time.Millisecond, err
}
