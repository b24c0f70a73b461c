package slotarchive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/node/agent/archiveschedule"
	"decoysplice/internal/node/decoyhost/changefeed"
	"decoysplice/internal/node/decoyhost/snapshotgate"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

const returnTTL = 10 * time.Minute

var (
	ownerNames = []string{"a", "b", "c"}
	hostNames  = []string{"full-1", "full-2", "full-3"}
	visitKey   = visit.Key{Source: netip.MustParseAddr("198.51.100.1"), Target: netip.MustParseAddr("203.0.113.1"), Protocol: "ssh"}
)

// modelSlot holds a sequence of unique writes.
type modelSlot struct {
	writes     []int
	generation uint64
	gate       snapshotgate.Gate
	feed       changefeed.Feed
	// recordedCount is the number of writes at the latest record, or at the snapshot that has set the baseline.
	recordedCount          int
	hasBaseline, hasFailed bool
	// The next three are the agent's.
	schedule                  archiveschedule.Schedule
	leaseCount, transferCount int
	// hasJob is set while a background job can write. A restore ends it.
	hasJob bool
}

type modelHost struct {
	isPaused bool
	slots    map[visit.Slot]*modelSlot
	// oldDisk is a copy of the idle slots.
	oldDisk map[visit.Slot]*modelSlot
}

// world has real owners, and hosts that follow the contracts of Sources and Targets.
type world struct {
	ctx    context.Context
	owners map[string]*visit.Directory

	mutex  sync.Mutex
	random *rand.Rand
	// maxDelay bounds the time of most steps.
	maxDelay   time.Duration
	hosts      map[string]*modelHost
	lastNumber int
	hasFaults  bool
	// hasFailedServer applies to each restored slot.
	hasFailedServer bool
	snapshotCount   int
	// failureInterval is the mean number of records between two that fail, or 0 if none does.
	failureInterval int
	// paddingSize bounds the bytes that a record has beyond its writes.
	paddingSize   int
	fallbackCount int
}

func newWorld(ctx context.Context, seed uint64) *world {
	w := &world{ctx: ctx, owners: map[string]*visit.Directory{}, random: rand.New(rand.NewPCG(seed, 0)), hosts: map[string]*modelHost{}}
	for _, name := range ownerNames {
		w.owners[name] = visit.NewDirectory(returnTTL)
	}
	for _, name := range hostNames {
		w.hosts[name] = &modelHost{slots: map[visit.Slot]*modelSlot{}}
	}
	return w
}

func (w *world) update(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
}

func (w *world) drawInt(limit int) (value int) {
	w.update(func() { value = w.random.IntN(limit) })
	return value
}

func (w *world) sleepUpTo(limit time.Duration) { time.Sleep(time.Duration(w.drawInt(int(limit) + 1))) }

// delayStep sometimes takes as long as a paused process.
func (w *world) delayStep() {
	var limit time.Duration
	w.update(func() {
		if limit = w.maxDelay; w.random.IntN(100) == 0 {
			limit *= 100
		}
	})
	w.sleepUpTo(limit)
}

type delayedConn struct {
	protocol.Conn
	world *world
}

func (c delayedConn) Write(messages ...protocol.Message) error {
	c.world.delayStep()
	return c.Conn.Write(messages...)
}

// newProxy returns a client whose links end with ctx.
func (w *world) newProxy(ctx context.Context) *visit.Client {
	client := visit.NewClient(func(_ context.Context, name string, binding protocol.Binding) (protocol.Conn, error) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		conn := w.owners[name].Join(binding)
		context.AfterFunc(ctx, func() { conn.Close() })
		return delayedConn{conn, w}, nil
	})
	client.SetOwners(visit.Owners{Agents: ownerNames}, returnTTL)
	return client
}

// callHost runs call, with the mutex held, once the host is not paused.
func (w *world) callHost(ctx context.Context, name string, call func(*modelHost) error) (err error) {
	w.delayStep()
	defer w.delayStep()
	for isPaused := true; ctx.Err() == nil; sleep.For(ctx, 20*time.Millisecond) {
		w.update(func() {
			if isPaused = w.hosts[name].isPaused; !isPaused {
				err = call(w.hosts[name])
			}
		})
		if !isPaused {
			return err
		}
	}
	return ctx.Err()
}

func (w *world) callSlot(ctx context.Context, name visit.Slot, minGeneration func() uint64, call func(*modelSlot) error) error {
	return w.callHost(ctx, name.Decoy, func(host *modelHost) error {
		if slot := host.slots[name]; slot != nil && slot.generation >= minGeneration() {
			return call(slot)
		}
		delete(host.slots, name)
		return visit.ErrSlotGone
	})
}

func (w *world) OpenSnapshot(ctx context.Context, job link.ArchiveJob, minGeneration uint64, isUrgent bool) (snapshot link.Snapshot, err error) {
	var slot *modelSlot
	var attempt snapshotgate.Snapshot
	err = w.callSlot(ctx, job.Slot, func() uint64 { return minGeneration }, func(found *modelSlot) error {
		var isBegun bool
		priority := snapshotgate.PriorityNormal
		if isUrgent && found.feed.MayResume() {
			priority = snapshotgate.PriorityUrgent
		}
		if attempt, isBegun = found.gate.BeginSnapshot(found.leaseCount, priority); !isBegun {
			return fmt.Errorf("%w: %w", link.ErrRefused, link.ErrSlotInUse)
		}
		defer attempt.End()
		w.snapshotCount++
		slot, snapshot.Generation = found, found.generation
		slot.transferCount++
		context.AfterFunc(ctx, func() { w.update(func() { slot.transferCount-- }) })
		return nil
	})
	if err != nil {
		return snapshot, err
	}
	var content bytes.Buffer
	snapshot.Reader = &content
	snapshot.Sequence, err = slot.feed.TakeSnapshot(attempt.HasSession, func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if !slot.hasBaseline || slot.hasFailed {
			slot.recordedCount, slot.hasBaseline, slot.hasFailed = len(slot.writes), true, false
		}
		return json.NewEncoder(&content).Encode(modelRecord{Writes: slot.writes})
	})
	return snapshot, err
}

// modelRecord replaces the writes from index Start on. A base and a snapshot start at 0.
type modelRecord struct {
	Start   int
	Writes  []int
	Padding string
}

// recordingSlot implements decoy.RecordingSlot.
type recordingSlot struct {
	*modelSlot
	world *world
}

func (s recordingSlot) TakeRecord(_ context.Context, record io.Writer) (decoy.RecordKind, error) {
	w := s.world
	w.mutex.Lock()
	defer w.mutex.Unlock()
	kind := decoy.RecordChange
	switch s.hasFailed = s.hasFailed || w.failureInterval > 0 && w.random.IntN(w.failureInterval) == 0; {
	case s.hasFailed:
		return decoy.RecordFailed, &decoy.RecordError{Cause: link.CauseBudget, Err: io.ErrShortBuffer}
	case !s.hasBaseline:
		kind = decoy.RecordBase
	case s.recordedCount == len(s.writes):
		return decoy.RecordNone, nil
	}
	next := modelRecord{Start: s.recordedCount, Writes: s.writes[s.recordedCount:], Padding: strings.Repeat("x", w.random.IntN(w.paddingSize+1))}
	s.recordedCount, s.hasBaseline = len(s.writes), true
	return kind, json.NewEncoder(record).Encode(next)
}

// decodeCopy fails if a record is missing.
func decodeCopy(content io.Reader) (writes []int, _ error) {
	for decoder := json.NewDecoder(content); ; {
		var record modelRecord
		switch err := decoder.Decode(&record); {
		case errors.Is(err, io.EOF):
			return writes, nil
		case err != nil:
			return nil, err
		case record.Start > len(writes):
			panic(fmt.Sprintf("a record starts at write %d, and follows %d", record.Start, len(writes)))
		}
		writes = append(writes[:record.Start], record.Writes...)
	}
}

func (w *world) ReportArchive(_ context.Context, job link.ArchiveJob, result link.SlotAction) {
	w.delayStep()
	w.update(func() {
		switch slot := w.hosts[job.Slot.Decoy].slots[job.Slot]; {
		case slot == nil, w.isLostLocked():
		case result == link.SlotConfirmArchive:
			slot.schedule.RecordConfirmation(time.Now(), job.Ticket, slot.leaseCount > 0)
		default:
			slot.schedule.RecordFailure(time.Now(), job.Ticket, job.MinSpace)
		}
	})
}

// isLostLocked decides on one job or report.
func (w *world) isLostLocked() bool { return w.hasFaults && w.random.IntN(4) == 0 }

// runAgents sends each due job to a proxy of its own, which may crash during faults.
func (w *world) runAgents() {
	for sleep.For(w.ctx, 250*time.Millisecond) {
		w.update(func() {
			for _, host := range w.hosts {
				for name, slot := range host.slots {
					job, isDue := slot.schedule.TakeJob(time.Now(), slot.leaseCount > 0)
					if job.Slot, job.Key = name, visitKey; !isDue || host.isPaused || slot.transferCount > 0 || w.isLostLocked() {
						continue
					}
					lifetime := time.Minute
					if w.hasFaults {
						lifetime = time.Duration(1+w.random.IntN(20)) * 100 * time.Millisecond
					}
					go w.startJob(job, lifetime)
				}
			}
		})
	}
}

// startJob uses a new proxy, which crashes after lifetime.
func (w *world) startJob(job link.ArchiveJob, lifetime time.Duration) {
	ctx, cancel := context.WithCancel(w.ctx)
	time.AfterFunc(lifetime, cancel)
	NewArchiver(ctx, w.newProxy(ctx), w, func(string) {}).StartJob(job)
}

func (*world) GetGracePeriod() time.Duration { return 15 * time.Second }

func (w *world) IsSilent(name string) (isSilent bool) {
	w.update(func() { isSilent = w.hosts[name].isPaused })
	return isSilent
}

func (w *world) RestoreSlot(ctx context.Context, openSnapshot func() io.ReadCloser) (Candidate, error) {
	answering := slices.DeleteFunc(slices.Clone(hostNames), w.IsSilent)
	if len(answering) == 0 {
		return nil, ErrNoHost
	}
	snapshot, slot := openSnapshot(), new(modelSlot)
	defer snapshot.Close()
	var err error
	if slot.writes, err = decodeCopy(snapshot); err != nil {
		return nil, err
	}
	candidate := &modelCandidate{world: w, name: visit.Slot{Decoy: answering[w.drawInt(len(answering))]}}
	return candidate, w.callHost(ctx, candidate.name.Decoy, func(host *modelHost) error {
		w.lastNumber++
		candidate.name.Leg = w.lastNumber
		host.slots[candidate.name] = slot
		slot.schedule.RecordUse(time.Now())
		return nil
	})
}

type modelCandidate struct {
	*world
	name       visit.Slot
	isRetained bool
}

func (c *modelCandidate) Retain() visit.Slot {
	c.isRetained = true
	return c.name
}

func (c *modelCandidate) IsComplete() bool { return !c.hasFailedServer }

func (*modelCandidate) Promote() {}

func (c *modelCandidate) Discard() { c.update(func() { delete(c.hosts[c.name.Decoy].slots, c.name) }) }

func (c *modelCandidate) Close() error {
	if !c.isRetained {
		c.Discard()
	}
	return nil
}

func (w *world) writeLocked(slot *modelSlot) {
	w.lastNumber++
	slot.writes = append(slices.Clip(slot.writes), w.lastNumber)
}

// injectFault changes one host, or lets its background jobs write.
func (w *world) injectFault() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	host := w.hosts[hostNames[w.random.IntN(len(hostNames))]]
	switch kind := w.random.IntN(20); {
	case kind < 4:
		host.isPaused = true
	case kind < 9:
		host.isPaused = false
	case kind < 10:
		host.slots = map[visit.Slot]*modelSlot{}
	case kind < 12:
		host.oldDisk = map[visit.Slot]*modelSlot{}
		for name, slot := range host.slots {
			if slot.leaseCount == 0 {
				host.oldDisk[name] = &modelSlot{writes: slot.writes, generation: slot.generation}
			}
		}
	case kind < 14 && host.oldDisk != nil:
		host.slots = map[visit.Slot]*modelSlot{}
		for name, slot := range host.oldDisk {
			host.slots[name] = slot
			slot.feed.Inherit(slot.generation)
			slot.schedule.RecordUse(time.Now())
		}
		host.oldDisk = nil
	default:
		for _, slot := range host.slots {
			if slot.hasJob {
				w.writeLocked(slot)
			}
		}
	}
}
