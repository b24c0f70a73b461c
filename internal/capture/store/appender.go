package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

const (
	// A segment is sealed when it reaches either limit.
	maxSegmentSize = 128 << 20
	maxSegmentAge  = 10 * time.Minute
	queueLimit     = 128
	// A group commit stops growing at a limit between these sizes.
	minGroupLimit = 128 << 10
	maxGroupLimit = 4 << 20
	// backlogSize is that of a writer's full batch. More will follow it, so it is
	// better queued, and they are received during its sync.
	backlogSize = 256 << 10
	// targetGroupDuration is how long a large group may occupy the disk, and so
	// how long a keystroke can wait behind an upload.
	targetGroupDuration = time.Millisecond
	// paddingSize is the run of zeros by which an interactive segment grows.
	// Commits that overwrite the zeros change no file system metadata.
	paddingSize = 64 << 10
	// failureBackoff is how long a lane refuses writes after an I/O error.
	failureBackoff = 2 * time.Second
)

// appender commits the batches of one lane to that lane's own segments.
type appender struct {
	store        *Store
	lane         record.Lane
	queue        chan request
	sealRequests chan *storedSegment
	failure      atomic.Pointer[writeFailure]

	// expiry fires when the active segment reaches its age limit.
	expiry *time.Timer

	// mutex is held during a commit, and guards the rest.
	mutex      sync.Mutex
	isClosed   bool
	active     *activeSegment
	group      []record.Batch
	callbacks  []func(error)
	buffer     []byte
	groupLimit int
	// syncOverhead is the recent minimum of the duration of a small commit.
	syncOverhead time.Duration
}

type request struct {
	batch record.Batch
	done  func(error)
}

type writeFailure struct {
	err       error
	retryTime time.Time
}

type activeSegment struct {
	*storedSegment
	file             File
	offset, fileSize int64
	expiryTime       time.Time
}

func newAppender(store *Store, lane record.Lane) *appender {
	return &appender{store: store, lane: lane, queue: make(chan request, queueLimit), sealRequests: make(chan *storedSegment), expiry: time.NewTimer(maxSegmentAge), groupLimit: minGroupLimit, syncOverhead: time.Second}
}

// Append queues batch, and blocks while the queue is full. Unless it returns an
// error, done is called when the batch is synced or has failed, and batch must
// not change before that. A lane's callbacks run in order and must not block.
func (s *Store) Append(ctx context.Context, lane record.Lane, batch record.Batch, done func(error)) error {
	select {
	case s.appenders[lane].queue <- request{batch, done}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// TryCommit syncs batches as one group in the caller's goroutine, which saves a
// thread wakeup. It reports false, and does nothing, if the lane is busy or the
// batches are large.
func (s *Store) TryCommit(lane record.Lane, batches []record.Batch) (isDone bool, _ error) {
	a := s.appenders[lane]
	if len(a.queue) > 0 || !a.mutex.TryLock() {
		return false, nil
	}
	defer a.mutex.Unlock()
	size := 0
	for _, batch := range batches {
		size += len(batch)
	}
	if a.isClosed || size >= backlogSize || size > a.groupLimit && len(batches) > 1 {
		return false, nil
	}
	return true, a.commitGroup(batches)
}

func (a *appender) run(ctx context.Context) {
	for ctx.Err() == nil {
		var first request
		var requested *storedSegment
		select {
		case <-ctx.Done():
		case <-a.expiry.C:
		case requested = <-a.sealRequests:
		case first = <-a.queue:
		}
		a.mutex.Lock()
		if a.active != nil && (a.active.storedSegment == requested || !time.Now().Before(a.active.expiryTime)) {
			a.sealSegment()
		}
		if first.done != nil {
			a.drainQueue(ctx, first)
		}
		a.mutex.Unlock()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isClosed = true
	a.sealSegment()
}

// drainQueue commits first and the requests behind it, in groups that are
// within the limit or hold one batch.
func (a *appender) drainQueue(ctx context.Context, first request) {
	a.addToGroup(first)
	for size := len(first.batch); len(a.queue) > 0 && ctx.Err() == nil; {
		next := <-a.queue
		if size += len(next.batch); size > a.groupLimit {
			a.completeGroup()
			size = len(next.batch)
		}
		a.addToGroup(next)
	}
	a.completeGroup()
}

func (a *appender) addToGroup(queued request) {
	a.group, a.callbacks = append(a.group, queued.batch), append(a.callbacks, queued.done)
}

func (a *appender) completeGroup() {
	err := a.commitGroup(a.group)
	for _, done := range a.callbacks {
		done(err)
	}
	a.group, a.callbacks = slices.Delete(a.group, 0, len(a.group)), slices.Delete(a.callbacks, 0, len(a.callbacks))
}

func (a *appender) commitGroup(group []record.Batch) error {
	if err := a.store.CheckWritable(a.lane); err != nil {
		return err
	}
	start, err := a.writeGroup(group)
	if err != nil {
		// After a failed sync the file's dirty pages are undefined, so it is never written again.
		slog.Error("capture write failed", "lane", a.lane.String(), "error", err)
		a.failure.Store(&writeFailure{err: err, retryTime: time.Now().Add(failureBackoff)})
		a.sealSegment()
		return err
	}
	err = a.publishGroup(group, start)
	if a.active.offset >= maxSegmentSize {
		a.sealSegment()
	}
	return err
}

// writeGroup writes and syncs group, and returns the offset of its first frame.
func (a *appender) writeGroup(group []record.Batch) (int64, error) {
	a.buffer = a.buffer[:0]
	if a.active == nil {
		if err := a.createSegment(); err != nil {
			return 0, err
		}
		description := segment.Description{Node: a.store.options.Node, Machine: a.store.options.Machine, Lane: a.lane.String()}
		a.buffer = a.active.id.AppendDescription(a.buffer, description, time.Now())
	}
	active, start, startTime := a.active, a.active.offset, time.Now()
	for _, batch := range group {
		a.buffer = active.id.AppendBatch(a.buffer, batch, startTime)
	}
	size := len(a.buffer)
	syncOffset := start + int64(size)
	active.offset = syncOffset + segment.FrameHeaderSize
	if a.lane == record.Interactive && active.offset > active.fileSize {
		a.buffer = append(a.buffer, make([]byte, paddingSize)...)
		active.fileSize = start + int64(len(a.buffer))
	}
	if _, err := active.file.WriteAt(a.buffer, start); err != nil {
		return 0, err
	}
	if err := active.file.Sync(); err != nil {
		return 0, err
	}
	syncTime := time.Now()
	a.adjustGroupLimit(size, syncTime.Sub(startTime))
	// The sync frame precedes the acknowledgement, so it survives a kill. It
	// reaches the disk with the next group.
	_, err := active.file.WriteAt(active.id.AppendSync(a.buffer[:0], syncTime), syncOffset)
	return start, err
}

// adjustGroupLimit sizes large groups to take targetGroupDuration, or longer on
// a disk whose fixed cost per sync would otherwise consume its throughput.
func (a *appender) adjustGroupLimit(size int, duration time.Duration) {
	if size < 2*minGroupLimit {
		a.syncOverhead += a.syncOverhead / 16
	}
	a.syncOverhead = min(a.syncOverhead, duration)
	switch {
	case size <= a.groupLimit/2:
	case duration < max(targetGroupDuration, 3*(a.syncOverhead-targetGroupDuration)):
		a.groupLimit = min(a.groupLimit+a.groupLimit/4, maxGroupLimit)
	default:
		a.groupLimit = max(a.groupLimit-a.groupLimit/4, minGroupLimit)
	}
}

// publishGroup makes a synced group visible to queries and to repair.
func (a *appender) publishGroup(group []record.Batch, start int64) error {
	s := a.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.retiring.Load() {
		return ErrRetiring
	}
	for _, synced := range group {
		a.active.index.Add(synced, start, a.active.offset)
		s.inventory.Add(synced.ID())
		s.added.Add(synced.ID())
	}
	a.active.index.EndTime = time.Now()
	s.resizeSegmentLocked(a.active.storedSegment, a.active.offset)
	return nil
}

func (a *appender) createSegment() error {
	s := a.store
	s.mutex.Lock()
	stored := &storedSegment{id: segment.ID{Number: s.nextNumber, Marker: rand.Uint64()}, index: &segment.Index{}, writer: a, sealedSignal: make(chan struct{})}
	s.nextNumber++
	s.mutex.Unlock()
	file, err := s.options.Volume.Create(stored.id.FileName())
	if err != nil {
		return err
	}
	if err := s.options.Volume.Sync("."); err != nil {
		return errors.Join(err, file.Close())
	}
	maxAge := cmp.Or(s.options.SealInterval, maxSegmentAge)
	a.active = &activeSegment{storedSegment: stored, file: file, expiryTime: time.Now().Add(maxAge)}
	a.expiry.Reset(maxAge)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = append(s.segments, stored)
	return nil
}

// sealSegment ends the active segment. Its index is saved in the background.
func (a *appender) sealSegment() {
	active, s := a.active, a.store
	if active == nil {
		return
	}
	a.active = nil
	s.goroutines.Go(func() {
		defer close(active.sealedSignal)
		// Everything but the last sync frame is already durable.
		if err := errors.Join(active.file.Close(), s.options.Volume.Sync(active.id.FileName())); err != nil {
			slog.Warn("segment was not closed cleanly", "segment", active.id.FileName(), "error", err)
		}
		s.indexMutex.Lock()
		defer s.indexMutex.Unlock()
		s.mutex.Lock()
		index := active.index
		active.markSealed(index)
		s.mutex.Unlock()
		s.saveIndex(active.storedSegment, index)
	})
}

// requestSeal returns when the segment is sealed.
func (s *storedSegment) requestSeal(ctx context.Context) error {
	if s.writer == nil {
		return nil
	}
	for requests := s.writer.sealRequests; ; requests = nil {
		select {
		case requests <- s:
		case <-s.sealedSignal:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
