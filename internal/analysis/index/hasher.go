package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

const (
	// defaultBufferLimit bounds the records that wait for an earlier one, and the
	// wire bytes that wait for a reference.
	defaultBufferLimit = 1 << 30
	// shardCount is the number of cores that hashing can use.
	shardCount = 8
	// maxQueuedBytes bounds the records that the shards process together.
	maxQueuedBytes = 16 << 20
	// recoveryGroupSize is the number of sessions that are read again together.
	recoveryGroupSize = 256
)

// hasher extracts uploads as they pass, so that it reads each byte once. The log
// delivers records in any order, and the hasher restores the order of each
// session. If it lacks a session's earlier records, as after a restart or at a
// memory limit, it recovers by reading that session from its start.
type hasher struct {
	index *Index
	lock  *os.File
	// cursor belongs to generation.
	generation string
	cursor     reader.Cursor
	shards     [shardCount]*hashShard
	// queues holds the records that await each shard, and queuedBytes is their size.
	queues      [shardCount][]record.Record
	queuedBytes int
	// workers own the shards while they process the previous queues.
	workers sync.WaitGroup
	// unsavedCount is the number of the shards' changes when the workers last finished.
	unsavedCount int
	// hasLoss is true from a read that reports lost records until reopenProvisional.
	hasLoss bool
}

func openHasher(ctx context.Context, x *Index) (*hasher, error) {
	lock, err := acquireLock(x.directory, "hasher-"+version, unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		return nil, err
	}
	h := &hasher{index: x, lock: lock}
	for index := range h.shards {
		h.shards[index] = &hashShard{
			bufferLimit: defaultBufferLimit / shardCount, streams: map[record.SessionID]*stream{},
			idleUploads: map[record.SessionID]bool{}, openChanges: map[record.SessionID]bool{},
		}
	}
	err = x.runRead(ctx, func(t *transaction) {
		t.loadState(generationKey, &h.generation)
		t.loadState(uploadCursorKey, &h.cursor)
		var passTime time.Time
		t.loadState(uploadTimeKey, &passTime)
		h.setPassTime(passTime)
		var id []byte
		t.scanRows(`SELECT id FROM open_uploads`, nil, []any{&id}, func() {
			s := h.findShard(record.SessionID(id)).openStream(record.SessionID(id))
			s.hasUpload, s.needsRecovery = true, true
		})
		t.scanRows(`SELECT id FROM idle_uploads`, nil, []any{&id}, func() { h.findShard(record.SessionID(id)).idleUploads[record.SessionID(id)] = true })
		h.hasLoss = t.scanRow(`SELECT 1 FROM provisional_uploads LIMIT 1`, nil, new(int))
	})
	if err != nil {
		lock.Close()
		return nil, err
	}
	return h, nil
}

func (h *hasher) processLog(ctx context.Context) error {
	// Only a read that follows a loss has all records of its sessions.
	for {
		losses := h.index.settledLosses.Load()
		if err := h.readLog(ctx); err != nil {
			return err
		}
		hasOpenUploads, err := h.finishLostSessions(ctx, losses)
		if err = cmp.Or(err, h.saveChanges(ctx)); err == nil && hasOpenUploads {
			err = h.index.Update(ctx)
		}
		if err != nil || !hasOpenUploads || losses == h.index.settledLosses.Load() {
			return err
		}
	}
}

// finishLostSessions ends the uploads of the sessions that losses have ended.
func (h *hasher) finishLostSessions(ctx context.Context, losses *proxyLosses) (hasOpenUploads bool, err error) {
	err = h.index.runRead(ctx, func(t *transaction) {
		for _, shard := range h.shards {
			for id, s := range shard.streams {
				if s.hasUpload && s.checkedLosses != losses {
					state, found := t.findSession(id)
					if state.ProxyLost && losses.coversSession(&state) {
						shard.releaseStream(id, s)
						continue
					}
					if found {
						s.checkedLosses = losses
					}
				}
				hasOpenUploads = hasOpenUploads || s.hasUpload
			}
		}
	})
	return hasOpenUploads, err
}

func (h *hasher) readLog(ctx context.Context) error {
	startTime := time.Now()
	readErr := h.index.log.ReadTail(ctx, &h.cursor, record.Filter{Projection: record.ProjectUploads}, func(records []record.Record) error {
		for _, entry := range records {
			if entry.Type != record.Wire {
				entry.Payload = bytes.Clone(entry.Payload)
			}
			h.queueRecord(entry)
		}
		h.index.addProgress(len(records))
		if h.unsavedCount < maxFilePageSize {
			return nil
		}
		return h.saveChanges(ctx)
	})
	isLossReported := h.index.log.CheckLoss() != nil
	h.hasLoss = h.hasLoss || isLossReported
	if readErr != nil {
		// While nodes are missing, a gap does not mean that records are lost.
		return cmp.Or(h.saveChanges(ctx), readErr)
	}
	h.processQueues()
	h.setPassTime(startTime)
	if slices.ContainsFunc(h.shards[:], func(shard *hashShard) bool { return len(shard.migratedIDs) > 0 }) {
		if err := h.saveChanges(ctx); err != nil {
			return err
		}
	}
	if h.hasLoss && !isLossReported {
		if err := h.reopenProvisional(ctx); err != nil {
			return err
		}
	}
	for group := range slices.Chunk(h.sweepStreams(startTime), recoveryGroupSize) {
		if err := h.recoverSessions(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

func (h *hasher) setPassTime(passTime time.Time) {
	for _, shard := range h.shards {
		shard.passTime = passTime
	}
}

// getShardIndex uses a byte of the random part of id.
func getShardIndex(id record.SessionID) byte { return id[len(id)-1] % shardCount }

func (h *hasher) findShard(id record.SessionID) *hashShard { return h.shards[getShardIndex(id)] }

// queueRecord keeps the payload of entry, or a copy if that is of type record.Wire.
func (h *hasher) queueRecord(entry record.Record) {
	if entry.Type == record.Wire {
		entry.Payload = copyWire(entry.Payload)
	}
	index := getShardIndex(entry.Session)
	h.queues[index] = append(h.queues[index], entry)
	if h.queuedBytes += recordOverhead + len(entry.Payload); h.queuedBytes >= maxQueuedBytes {
		h.startWorkers()
	}
}

// startWorkers processes the queues in the background, while the next ones fill.
func (h *hasher) startWorkers() {
	h.workers.Wait()
	h.unsavedCount, h.queuedBytes = 0, 0
	for index, queue := range h.queues {
		shard := h.shards[index]
		h.unsavedCount += len(shard.files) + len(shard.openChanges)
		h.workers.Go(func() {
			for _, entry := range queue {
				shard.addRecord(entry)
			}
		})
	}
	clear(h.queues[:])
}

// processQueues must precede any use of the shards after queueRecord.
func (h *hasher) processQueues() {
	h.startWorkers()
	h.workers.Wait()
}

// sweepStreams returns the sessions of all shards that need recovery, in order.
func (h *hasher) sweepStreams(now time.Time) (incomplete []record.SessionID) {
	for _, shard := range h.shards {
		incomplete = append(incomplete, shard.sweepStreams(now)...)
	}
	slices.SortFunc(incomplete, record.SessionID.Compare)
	return incomplete
}

func (h *hasher) recoverSessions(ctx context.Context, ids []record.SessionID) error {
	startTime := time.Now()
	for _, id := range ids {
		shard := h.findShard(id)
		shard.discardBuffers(shard.streams[id])
		s := shard.openStream(id)
		s.hasUpload, s.isOrdered, shard.isRecovering = true, true, true
	}
	err := h.index.log.Read(ctx, record.Filter{Sessions: ids, Projection: record.ProjectUploads}, func(entry reader.Entry) error {
		h.queueRecord(entry.Record)
		h.index.addProgress(1)
		return nil
	})
	h.processQueues()
	for _, shard := range h.shards {
		shard.isRecovering = false
	}
	if errors.Is(err, reader.ErrUnresolved) {
		err = nil // The input leaves a gap, which expires.
	} else if err != nil && !errors.Is(err, reader.ErrIncomplete) {
		return err
	}
	if h.hasLoss = h.hasLoss || h.index.log.CheckLoss() != nil; h.hasLoss {
		if err := h.markProvisional(ctx, ids); err != nil {
			return err
		}
	}
	for _, id := range ids {
		s := h.findShard(id).streams[id]
		if s == nil {
			continue
		}
		s.isOrdered, s.isResumed = false, false
		switch {
		case err != nil:
			s.needsRecovery = true
		case s.hasExpiredGap(startTime) || startTime.Sub(s.progressTime) > idleTimeout:
			h.findShard(id).releaseStream(id, s) // It is idle, or its proxy died.
		}
	}
	return cmp.Or(h.saveChanges(ctx), err)
}

// markProvisional stores the sessions that were read during a loss, whose gaps a disk's return may fill.
func (h *hasher) markProvisional(ctx context.Context, ids []record.SessionID) error {
	return h.index.runWrite(ctx, func(t *transaction) {
		h.checkGeneration(t)
		for _, id := range ids {
			t.executeQuery(`INSERT OR IGNORE INTO provisional_uploads VALUES (?)`, id[:])
		}
	})
}

// reopenProvisional schedules the recovery of the provisional sessions and of the open uploads after a loss has ended.
func (h *hasher) reopenProvisional(ctx context.Context) error {
	err := h.index.runWrite(ctx, func(t *transaction) {
		h.checkGeneration(t)
		var encoded []byte
		t.scanRows(`SELECT id FROM provisional_uploads`, nil, []any{&encoded}, func() {
			id := record.SessionID(encoded)
			h.findShard(id).reopenUploads(id)
		})
		t.executeQuery(`INSERT OR IGNORE INTO open_uploads SELECT id FROM provisional_uploads`)
		t.executeQuery(`DELETE FROM provisional_uploads`)
	})
	for _, shard := range h.shards {
		for _, s := range shard.streams {
			s.needsRecovery = s.needsRecovery || s.hasUpload
		}
	}
	h.hasLoss = err != nil
	return err
}

func (h *hasher) checkGeneration(t *transaction) {
	var generation string
	if t.loadState(generationKey, &generation); generation != h.generation {
		t.checkError(errCleared)
	}
}

func (h *hasher) saveChanges(ctx context.Context) error {
	h.processQueues() // The cursor covers the queued records.
	err := h.index.runWrite(ctx, func(t *transaction) {
		h.checkGeneration(t)
		for _, shard := range h.shards {
			t.saveFiles(shard.files)
			for _, id := range shard.migratedIDs {
				// The former owner's close, which the migration voids, has ended these files.
				if t.scanRow(`SELECT 1 FROM files WHERE id = ? LIMIT 1`, []any{id[:]}, new(int)) {
					shard.reopenUploads(id)
				}
			}
			for id, isOpen := range shard.openChanges {
				if isOpen {
					t.executeQuery(`INSERT OR IGNORE INTO open_uploads VALUES (?)`, id[:])
				} else {
					t.executeQuery(`DELETE FROM open_uploads WHERE id = ?`, id[:])
				}
				if shard.idleUploads[id] {
					t.executeQuery(`INSERT OR IGNORE INTO idle_uploads VALUES (?)`, id[:])
				} else {
					t.executeQuery(`DELETE FROM idle_uploads WHERE id = ?`, id[:])
				}
			}
		}
		t.saveState(uploadCursorKey, h.cursor)
	})
	if err == nil {
		h.unsavedCount = 0
		for _, shard := range h.shards {
			shard.files, shard.migratedIDs = nil, nil
			clear(shard.openChanges)
		}
	}
	return err
}
