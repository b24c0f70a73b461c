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
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/link"
	"decoysplice/internal/node/agent/archiveschedule"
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

func (w *world) OpenSnapshot(ctx context.Context, job link.ArchiveJob, minGeneration uint64) (snapshot io.Reader, generation uint64, err error) {
	err = w.callSlot(ctx, job.Slot, func() uint64 { return minGeneration }, func(slot *modelSlot) error {
		attempt, isBegun := slot.gate.BeginSnapshot(slot.leaseCount)
		if !isBegun {
			return fmt.Errorf("%w: %w", link.ErrRefused, link.ErrSlotInUse)
		}
		defer attempt.End()
		w.snapshotCount++
		slot.transferCount++
		context.AfterFunc(ctx, func() { w.update(func() { slot.transferCount-- }) })
		content, err := json.Marshal(slot.writes)
		snapshot, generation = bytes.NewReader(content), slot.generation
		return err
	})
	return snapshot, generation, err
}

func (w *world) ReportArchive(_ context.Context, job link.ArchiveJob, result link.SlotAction) {
	w.delayStep()
	w.update(func() {
		switch slot := w.hosts[job.Slot.Decoy].slots[job.Slot]; {
		case slot == nil, w.isLostLocked():
		case result == link.SlotConfirmArchive:
			slot.schedule.RecordConfirmation(time.Now(), job.Ticket, slot.leaseCount > 0)
		default:
			slot.schedule.RecordFailure(time.Now(), job.Ticket)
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
	content, err := io.ReadAll(snapshot)
	if err := errors.Join(err, json.Unmarshal(content, &slot.writes)); err != nil {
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
