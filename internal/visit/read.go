package visit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
)

// transferTimeout is the longest silence of an owner in a call.
const transferTimeout = 16 * time.Second

var (
	errNoCopy  = errors.New("the owner has no complete copy")
	errStopped = errors.New("the reader has stopped")
)

// ReadDeltas yields the deltas with the versions after+1 to last, which Enter or a Status
// has shown to be committed. It holds one delta in memory, and changes owners after a failure. An error
// is the last value: ErrLost if no owner has a delta or ctx ends first, or ErrConflict if an archive
// has replaced the log. A complete read keeps the visit.
func (m *Member) ReadDeltas(ctx context.Context, after, last uint64, payloads Payloads) iter.Seq2[Entry, error] {
	return m.readFrames(ctx, frameRange{First: after + 1, Last: last, Payloads: payloads}, State{Version: last}.getDeltas)
}

// getDeltas returns the log of latest, if that has the deltas of s.
func (s State) getDeltas(latest State) (deltaLog, error) {
	if latest.HasArchive() && latest.SoleWriter == "" && !latest.HasLog() {
		return deltaLog{}, fmt.Errorf("%w: an archive has replaced the log", ErrConflict)
	}
	if latest.Version < s.Version {
		return deltaLog{}, fmt.Errorf("%w: the log ends at version %d, expected %d", ErrLost, latest.Version, s.Version)
	}
	return latest.Log, nil
}

// keepLogLocked lets a connection that has not logged in keep a visit, unless blobs of its log are lost,
// or a third-party decoy has its writes.
func (m *Member) keepLogLocked() {
	state := &m.committed
	switch {
	case m.keepsVisit || m.isObserver() || state.Version == 0 || !state.isLogOpen() || state.Pin.HasOtherWriter(m.session.SessionID):
	case !state.hasBlobs():
		m.keepsVisit = true
	default:
		m.logCheck.Do(func() { go m.checkLog(state.Version) })
	}
}

// checkLog reads the log unless a login does so first.
func (m *Member) checkLog(version uint64) {
	if !sleep.For(m.ctx, time.Second) {
		return
	}
	m.mutex.Lock()
	keepsVisit := m.keepsVisit
	m.mutex.Unlock()
	if keepsVisit {
		return
	}
	for _, err := range m.ReadDeltas(m.ctx, 0, version, WithoutPayloads) { // Its end keeps the visit.
		if err != nil {
			return
		}
	}
}

// readFrames calls getLog before each attempt, since another member may merge segments.
func (m *Member) readFrames(ctx context.Context, unread frameRange, getLog func(State) (deltaLog, error)) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		unread := unread
		handle := func(read Entry) error {
			if unread.First = read.Version + 1; !yield(read, nil) {
				return errStopped
			}
			return nil
		}
		timeouts := backoff.Backoff{Minimum: time.Second, Maximum: transferTimeout}
		var missing deltaLog
		for timeout := timeouts.RecordFailure(); unread.First <= unread.Last; {
			log, err := m.findLog(ctx, getLog)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			switch err = m.readLogPart(ctx, log, &unread, timeout, handle); {
			case err == nil:
				continue
			case errors.Is(err, errStopped):
				return
			case errors.Is(err, errNoCopy) && log.Segments == missing.Segments, !sleep.For(ctx, timeout/8):
				yield(Entry{}, fmt.Errorf("%w: frame %d: %w", ErrLost, unread.First, err))
				return
			case errors.Is(err, errNoCopy): // The change that has freed the blob may not have arrived yet.
				missing = log
			}
			timeout = timeouts.RecordFailure()
		}
		m.KeepVisit()
	}
}

// findLog proposes nothing if the latest known state suffices, since that would delay another member's appends.
func (m *Member) findLog(ctx context.Context, getLog func(State) (deltaLog, error)) (deltaLog, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if log, err := getLog(m.committed); err == nil {
		return log, nil
	}
	m.refreshViewsLocked()
	state, err := m.readCommittedStateLocked(ctx)
	if err != nil {
		return deltaLog{}, err
	}
	return getLog(state)
}

// readLogPart reads the segment or tail that has unread.First, which handle advances.
// It returns errNoCopy only if all owners answer.
func (m *Member) readLogPart(ctx context.Context, log deltaLog, unread *frameRange, timeout time.Duration, handle func(Entry) error) error {
	segments := log.listSegments()
	index := slices.IndexFunc(segments, func(segment Blob) bool { return segment.LastFrame >= unread.First })
	if index < 0 {
		err := scanFrames(log.openTail(), log.getFirstTailFrame(), *unread, handle)
		if errors.Is(err, errDamagedFrame) {
			return fmt.Errorf("%w: %w", errNoCopy, err)
		}
		return err
	}
	m.mutex.Lock()
	ownerNames := m.rankHoldersLocked(m.groups)
	m.mutex.Unlock()
	failure := errNoCopy
	for _, name := range append(ownerNames, m.client.listPastOwners(NewKey(m.binding), ownerNames)...) {
		selected := frameRange{First: unread.First, Last: min(unread.Last, segments[index].LastFrame), Payloads: unread.Payloads}
		err := m.client.readBlob(ctx, name, timeout, callRequest{Key: NewKey(m.binding), Blob: segments[index], Frames: selected}, handle)
		if err == nil || errors.Is(err, errStopped) {
			return err
		}
		if !errors.Is(err, errNoCopy) {
			failure = &holderError{ownerName: name, cause: err}
			m.recordHolderFailure(failure)
		}
	}
	return failure
}

// readBlob passes request.Frames of the named owner's copy to handle.
func (c *Client) readBlob(ctx context.Context, ownerName string, timeout time.Duration, request callRequest, handle func(Entry) error) error {
	request.Operation = operationReadBlob
	holder, err := c.startCall(ctx, ownerName, timeout, request)
	if err != nil {
		return err
	}
	defer holder.close()
	var reply blobReply
	if err = holder.receive(&reply); err == nil && reply.Size < request.Blob.Size {
		return errNoCopy
	}
	for number := request.Frames.First; err == nil && number <= request.Frames.Last; number++ {
		var read Entry
		if read, err = readFrame(holder, number, request.Frames.Payloads); err == nil {
			err = handle(read)
		}
	}
	return err
}
