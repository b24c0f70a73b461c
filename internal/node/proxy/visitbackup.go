package proxy

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
	"decoysplice/internal/session/transcript"
	"decoysplice/internal/visit"
)

// While a session's writes are in no slot, its visit names a backup of its transcript.
// A reply is sent only once that backup has it, or the visit no longer names the backup.

// backupFrame is one append to a backup, as a gob stream of its own.
type backupFrame struct {
	// Version and Binding are set in the first frame.
	Version int
	Binding *protocol.Binding
	Entries []transcript.Entry
	// State commits the entries so far.
	State *session.CopyState
}

const backupVersion = 1

// backupPosition is the end of a backup.
type backupPosition struct {
	visit.Backup
	fileSize, transcriptSize int64
}

type backupPhase int

const (
	backupIdle backupPhase = iota
	// backupPreparing and backupPrepared precede the withdrawal of the visit's slot.
	backupPreparing
	backupPrepared
)

// backupState is guarded by the relay's mutex.
type backupState struct {
	// updates serializes updateBackup. It is locked before the relay's mutex.
	updates  sync.Mutex
	position backupPosition
	phase    backupPhase
	// isDue is set if the attacker's outbox may have a reply that the backup needs.
	isDue      bool
	isReleased bool
}

// backedUpConn is the attacker's connection, for the relay's outbox.
type backedUpConn struct {
	protocol.Conn
	relay *relay
}

func (c backedUpConn) Write(outputs ...protocol.Message) error {
	if r := c.relay; r.sharesMachine() && r.takeBackupDue() {
		r.socket.log.StartFlush()
		if err := r.updateBackup(); err != nil {
			r.socket.Close() // Later batches must not be sent either.
			return err
		}
	}
	return c.Conn.Write(outputs...)
}

func (r *relay) takeBackupDue() (isDue bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isDue, r.visit.backup.isDue = r.visit.backup.isDue, false
	return isDue
}

// markBackupDueLocked precedes the delivery of an output. A pinned session's backup
// stays as it is, since the session confirms no further write.
func (r *relay) markBackupDueLocked() {
	b := &r.visit.backup
	if !b.isDue && r.machine.GetTier() == protocol.Cheap && (!r.machine.IsPinned() || b.phase != backupIdle) {
		status := r.visit.member.GetStatus()
		b.isDue = b.phase != backupIdle || status.HasBackup() && status.Writer == r.binding.SessionID
	}
}

// prepareBackupLocked reports whether the backup has all earlier replies, so that it can
// take the place of the visit's slot. Otherwise the machine advances once it has.
func (r *relay) prepareBackupLocked() (isPrepared bool) {
	b := &r.visit.backup
	if b.phase == backupIdle {
		b.phase = backupPreparing
		go func() {
			defer r.recoverPanic()
			if err := r.updateBackup(); err != nil {
				return // The session has ended or moved.
			}
			r.mutex.Lock()
			b.phase = backupPrepared
			r.mutex.Unlock()
			r.wakeMachine()
		}()
	}
	return b.phase == backupPrepared
}

// updateBackup returns nil once the replies in the transcript may be sent.
func (r *relay) updateBackup() error {
	b, member := &r.visit.backup, r.visit.member
	b.updates.Lock()
	defer b.updates.Unlock()
	r.mutex.Lock()
	previous, next := b.position, backupPosition{}
	state, err := r.machine.GetCopyState()
	r.mutex.Unlock()
	if err == nil {
		next = r.writeBackup(previous, state)
	}
	if err := r.socket.ctx.Err(); err != nil {
		return err
	}
	r.mutex.Lock()
	status := member.GetStatus()
	isReplaced := next.Backup != previous.Backup && previous.ID != 0 || status.HasBackup() && status.Backup != next.Backup
	if b.position = next; isReplaced {
		member.ReplaceBackup(next.Backup)
	}
	r.mutex.Unlock()
	if !isReplaced {
		return nil
	}
	if _, err = member.WaitForChanges(r.socket.ctx); err == nil && next.Backup != previous.Backup {
		go r.server.discardBackup(previous)
	}
	return err
}

// writeBackup extends the backup at previous to state, or else starts another. It
// returns the zero value if no proxy accepts one.
func (r *relay) writeBackup(previous backupPosition, state *session.CopyState) backupPosition {
	var candidates []backupPosition
	names := r.server.listBackupHolders()
	// A backup on the session's own proxy moves to another if that is quick.
	if previous.ID != 0 && (previous.Proxy != r.server.node.Name || len(names) == 1 || state.TranscriptSize > transcriptChunkSize) {
		candidates = append(candidates, previous)
	}
	for _, name := range names {
		candidates = append(candidates, backupPosition{Backup: visit.Backup{Proxy: name, ID: rand.Uint64() | 1}})
	}
	var failures error
	for _, position := range candidates {
		err := r.extendBackup(&position, state)
		if err == nil {
			return position
		}
		if failures = errors.Join(failures, err); position.Backup != previous.Backup {
			go r.server.discardBackup(position)
		}
	}
	if r.socket.ctx.Err() == nil {
		r.server.visitWarnings.Do(func() {
			slog.Warn("a visit's writes have no backup", "session", r.binding.SessionID, "error", failures)
		})
	}
	return backupPosition{}
}

func (r *relay) extendBackup(position *backupPosition, state *session.CopyState) error {
	for isComplete := false; !isComplete; isComplete = position.transcriptSize == state.TranscriptSize {
		frame, endOffset, err := r.encodeBackupFrame(*position, state)
		if err == nil {
			err = r.server.appendToBackup(r.socket.ctx, *position, frame)
		}
		if err != nil {
			return err
		}
		position.fileSize, position.transcriptSize = position.fileSize+int64(len(frame)), endOffset
	}
	return nil
}

// encodeBackupFrame returns the frame that follows position, whose entries end at endOffset.
func (r *relay) encodeBackupFrame(position backupPosition, state *session.CopyState) (_ []byte, endOffset int64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var frame backupFrame
	if position.fileSize == 0 {
		frame.Version, frame.Binding = backupVersion, &r.binding
	}
	endOffset = position.transcriptSize
	frame.Entries, err = r.readEntriesLocked(&endOffset, min(endOffset+transcriptChunkSize, state.TranscriptSize))
	if endOffset == state.TranscriptSize {
		frame.State = state
	}
	var encoded bytes.Buffer
	err = errors.Join(err, gob.NewEncoder(&encoded).Encode(frame))
	return encoded.Bytes(), endOffset, err
}

// releaseBackupLocked discards the backup once a slot has taken its place for good.
func (r *relay) releaseBackupLocked() {
	position, member, s := r.visit.backup.position, r.visit.member, r.server
	if position.ID == 0 || r.visit.backup.isReleased || r.hasMoved.Load() {
		return
	}
	r.visit.backup.isReleased = true
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), r.getVisitTimeout())
		defer cancel()
		if state, err := member.WaitForChanges(ctx); err == nil && state.HasSlot() {
			s.discardBackup(position)
		}
	}()
}
