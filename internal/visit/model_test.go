package visit

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestModel")
	seedCount = flag.Uint64("seeds", 100, "number of seeds of TestModel")
)

var modelInventories = []Owners{
	{Agents: []string{"a"}},
	{Agents: []string{"a", "b"}, Witness: "w"},
	{Agents: []string{"a", "b"}, Witness: "w", SpareWitnesses: []string{"x", "y"}},
	{Agents: []string{"a", "b", "c"}},
	{Agents: []string{"a", "b", "c", "d"}},
}

// modelSlot is a full machine. Its writes are names, as are those of deltas.
type modelSlot struct {
	writes          []string
	connectionCount int
}

// visitModel checks that each machine of one visit has a prefix of one sequence of
// writes, and at least those that were confirmed before its connection began.
type visitModel struct {
	*modelCluster
	t *testing.T
	// The cluster's mutex guards the rest.
	confirmed []string
	slots     map[Slot]*modelSlot
	// mayBeLost is set once a fault has destroyed all copies of a write.
	mayBeLost bool
}

// TestModel has one disk lost at a time, under any number of restarts, losses of power, pauses and partitions.
func TestModel(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	var writeCount, lostCount uint64
	for seed := *firstSeed; seed < *firstSeed+*seedCount && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			v := &visitModel{modelCluster: startModelCluster(seed, modelInventories[seed%uint64(len(modelInventories))]), t: t, slots: map[Slot]*modelSlot{}}
			defer v.stop()
			isServed := v.run()
			if writeCount += uint64(len(v.confirmed)); !isServed {
				lostCount++
			}
			if t.Failed() {
				t.Logf("seed %d", seed)
			}
		})
	}
	t.Logf("%d writes were confirmed, and %d visits were refused at the end", writeCount, lostCount)
	if !t.Failed() && *seedCount >= 100 && writeCount < 10**seedCount {
		t.Error("expected at least 10 writes for each seed")
	}
}

func (v *visitModel) run() (isServed bool) {
	var connections sync.WaitGroup
	for index := range 8 {
		connections.Go(func() {
			v.sleepUpTo(4 * time.Second)
			_ = v.runConnection(fmt.Sprint("s", index)) // A fault may close it.
		})
	}
	v.injectFaults()
	connections.Wait()
	v.waitForRepair()
	if err := v.runConnection("last"); err != nil && (!v.mayBeLost || !errors.Is(err, ErrLost)) {
		v.t.Errorf("the last connection, without faults: %v", err)
	} else {
		isServed = err == nil
	}
	time.Sleep(2*returnTTL + 2*leaveTimeout)
	for name, d := range v.listOwners() {
		if size := d.CountStoredBytes(); size != 0 || d.CountVisits() != 0 {
			v.t.Errorf("owner %s has %d bytes and %d visits after the expiry", name, size, d.CountVisits())
		}
	}
	return isServed
}

func (v *visitModel) waitForRepair() {
	v.healNetwork()
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		var mayBeLost bool
		v.update(func() { mayBeLost = v.mayBeLost })
		if hasRecords, hasBlobs := v.checkRepair(NewKey(newBinding(0))); hasRecords && (hasBlobs || mayBeLost) {
			return
		}
		if time.Now().After(deadline) {
			v.t.Error("the owners have not regained their copies")
			return
		}
	}
}

func (v *visitModel) injectFaults() {
	oldDisks, hasLostDisk := map[string]*Directory{}, false
	// loseDisk waits for the repair of the previous loss.
	loseDisk := func(lose func()) {
		if hasLostDisk {
			v.waitForRepair()
		}
		hasLostDisk = true
		lose()
	}
	for range 14 {
		v.sleepUpTo(600 * time.Millisecond)
		owners := v.listOwners()
		name := slices.Sorted(maps.Keys(owners))[v.drawInt(len(owners))]
		switch kind := v.drawInt(27); {
		case kind >= 24:
			v.cutPower(slices.DeleteFunc(slices.Sorted(maps.Keys(owners)), func(other string) bool { return other == name && kind == 24 }))
		case kind < 8:
			for index := range v.proxies {
				v.setLink(linkName{index, name}, linkState(v.drawInt(3)))
			}
		case kind < 12:
			v.healNetwork()
		case kind < 14:
			v.stopOwner(name)
			v.sleepUpTo(time.Second)
			v.startOwner(name, copyDisk(owners[name], recoveryIntact))
		case kind < 17:
			oldDisks[name] = copyDisk(owners[name], recoveryOutdated)
		case kind < 18 && v.drawInt(4) == 0:
			v.update(func() { v.mayBeLost = true })
			for _, d := range owners {
				damageBlobs(d)
			}
		case kind < 19 && len(v.inventory.Agents) != 2:
			v.waitForRepair()
			v.changeInventory(name)
			hasLostDisk = true
		case len(owners) == 1:
		case kind == 19:
			loseDisk(func() { v.changeMajority(name) })
		case kind < 22 && oldDisks[name] != nil:
			loseDisk(func() { v.startOwner(name, copyDisk(oldDisks[name], recoveryOutdated)) })
		default:
			loseDisk(func() { v.startOwner(name, NewDirectory(returnTTL)) })
		}
	}
	v.healNetwork()
}

// cutPower restarts the owners with what they have synced.
func (c *modelCluster) cutPower(names []string) {
	for _, name := range names {
		c.stopOwner(name)
	}
	loaded := c.listOwners()
	for _, name := range names {
		loaded[name] = loadSyncedState(loaded[name])
	}
	for _, name := range names {
		c.sleepUpTo(200 * time.Millisecond)
		c.startOwner(name, loaded[name])
	}
}

// changeMajority moves the connections to owners that have missed their writes, and one that has forgotten them.
func (v *visitModel) changeMajority(name string) {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(v.listOwners())), func(other string) bool { return other == name })
	offset, oldDisk := v.drawInt(2), copyDisk(v.listOwners()[name], recoveryOutdated)
	for step := range 2 {
		for index, other := range others {
			for proxyIndex := range v.proxies {
				v.setLink(linkName{proxyIndex, other}, linkState((index+offset+step)%2*(1+v.drawInt(2))))
			}
		}
		if step == 1 {
			v.startOwner(name, oldDisk)
		}
		v.sleepUpTo(2 * time.Second)
	}
}

// changeInventory adds two agents, or replaces one.
func (v *visitModel) changeInventory(name string) {
	agents := append(slices.Clone(v.inventory.Agents), fmt.Sprint("n", len(v.owners)))
	if len(agents) < 4 || len(v.removed) > 0 || v.drawInt(2) == 0 {
		agents = append(agents, fmt.Sprint("m", len(v.owners)))
	} else {
		agents = slices.DeleteFunc(agents, func(listed string) bool { return listed == name })
		v.stopOwner(name)
		v.update(func() { v.removed[name] = true })
	}
	v.setInventory(Owners{Agents: agents})
}

func damageBlobs(d *Directory) {
	for _, stored := range getBlobFiles(d).Range {
		file := stored.(*memoryFile)
		if file.mutex.Lock(); len(file.data) > 0 {
			file.data[len(file.data)/2] ^= 1
		}
		file.mutex.Unlock()
	}
}

func (v *visitModel) countConfirmed() (count int) {
	v.update(func() { count = len(v.confirmed) })
	return count
}

// observe checks writes, which an attacker sees, and so confirms them.
func (v *visitModel) observe(writes []string, minimumCount int) {
	v.update(func() { v.observeLocked(writes, minimumCount) })
}

func (v *visitModel) observeLocked(writes []string, minimumCount int) {
	commonCount := min(len(writes), len(v.confirmed))
	if len(writes) < minimumCount || !slices.Equal(writes[:commonCount], v.confirmed[:commonCount]) {
		v.t.Errorf("a machine has %v, expected at least %d of %v", writes, minimumCount, v.confirmed)
	}
	v.confirmed = append(v.confirmed, writes[commonCount:]...)
}

// buildDelta derives the size of the payload, from none to several chunks, from name.
func buildDelta(name string) protocol.Delta {
	var size int
	_, _ = fmt.Sscanf(name, "%d", &size) // Each name starts with it.
	return protocol.Delta{Operations: []byte(name), Payload: bytes.Repeat([]byte(name), size/len(name))}
}

// modelConnection behaves as a proxy does.
type modelConnection struct {
	*visitModel
	ctx       context.Context
	sessionID string
	member    *Member
	// writes is the state of its emulator.
	writes []string
	// minimumCount is the number of writes that it must see.
	minimumCount int
}

func (v *visitModel) runConnection(sessionID string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	c := &modelConnection{visitModel: v, ctx: ctx, sessionID: sessionID, minimumCount: v.countConfirmed()}
	c.member = v.trackMember(joinSession(v.proxies[v.drawInt(len(v.proxies))], 0, sessionID))
	defer func() { c.member.Leave() }()
	for range 1 + v.drawInt(3) {
		v.sleepUpTo(200 * time.Millisecond)
		if c.member.GetStatus().Version > 0 {
			c.minimumCount = v.countConfirmed()
		}
		if isEnded, err := c.runCommand(); isEnded || err != nil {
			return err
		}
		c.member.Release()
	}
	return nil
}

func (c *modelConnection) runCommand() (isEnded bool, err error) {
	state, err := c.member.Enter(c.ctx)
	switch {
	case err != nil:
		return true, err
	case state.HasSlot():
		return c.runInSlot(state)
	case state.HasArchive():
		return false, c.restoreArchive(state)
	}
	payloads := Payloads(c.drawInt(2))
	for read, err := range c.member.ReadDeltas(c.ctx, uint64(len(c.writes)), state.Version, payloads) {
		if err != nil {
			return true, err
		}
		name := string(read.Operations)
		expected := buildDelta(name).Payload
		if read.PayloadSize != len(expected) || payloads == WithPayloads && !bytes.Equal(read.Payload, expected) || !strings.HasSuffix(name, read.SessionID) {
			c.t.Errorf("delta %s has another payload or session", name)
		}
		c.writes = append(c.writes, name)
	}
	c.observe(c.writes, c.minimumCount)
	if c.drawInt(4) == 0 {
		c.member.PrepareChange()
		c.sleepUpTo(50 * time.Millisecond)
	}
	if err := c.appendDeltas(); err != nil || c.drawInt(12) > 0 {
		return false, err
	}
	c.handOff()
	return false, nil
}

// handOff may move the session to a proxy whose checkpoint precedes the handoff.
func (c *modelConnection) handOff() {
	setSlot := []func(Slot, uint64){c.member.SetSlot, c.member.SetDirtySlot}[c.drawInt(2)]
	if setSlot(c.createSlot(c.writes), uint64(len(c.writes))); c.drawInt(3) == 0 {
		c.sleepUpTo(20 * time.Millisecond)
		defer c.moveSession().Leave()
		c.member.ClearDirtyMark()
	}
}

func (c *modelConnection) moveSession() (former *Member) {
	former, c.member = c.member, c.trackMember(joinSession(c.proxies[c.drawInt(len(c.proxies))], 0, c.sessionID))
	c.member.Fence(former.session.Epoch + 1)
	c.member.Hold()
	return former
}

// appendDeltas may move the session to another proxy, while the former one keeps running.
func (c *modelConnection) appendDeltas() error {
	firstIndex := len(c.writes)
	for range c.drawInt(6) {
		size := []int{0, 0, 0, 100, 1500, 1500, 5000, 20_000}[c.drawInt(8)]
		if c.drawInt(200) == 0 {
			size = 2 * chunkSize
		}
		c.writes = append(c.writes, fmt.Sprintf("%d-%d-%s", size, len(c.writes), c.sessionID))
		c.member.Append(uint64(len(c.writes)), buildDelta(c.writes[len(c.writes)-1]))
		c.sleepUpTo(4 * time.Millisecond)
	}
	if c.drawInt(6) == 0 {
		defer c.moveSession().Leave()
		for index, name := range c.writes[firstIndex:] {
			c.member.Append(uint64(firstIndex+index+1), buildDelta(name))
		}
	}
	for firstIndex < len(c.writes) {
		firstIndex++
		if err := c.member.WaitForVersion(c.ctx, uint64(firstIndex)); err != nil {
			return err
		}
		c.observe(c.writes[:firstIndex], 0)
	}
	return nil
}

func (c *modelConnection) createSlot(writes []string) (name Slot) {
	c.update(func() {
		name = Slot{Decoy: "full", SessionID: c.sessionID, Leg: len(c.slots)}
		c.slots[name] = &modelSlot{writes: slices.Clone(writes)}
	})
	return name
}

func (c *modelConnection) runInSlot(state State) (isEnded bool, err error) {
	var slot *modelSlot
	c.update(func() {
		if slot = c.slots[state.Slot]; slot != nil {
			slot.connectionCount++
		}
	})
	if slot == nil && state.HasArchive() && !state.IsDirty() {
		return false, c.restoreArchive(state)
	}
	if slot == nil {
		if !c.member.RemoveSlot(state.Slot, true) {
			return true, ErrLost
		}
		return false, nil
	}
	c.member.KeepVisit()
	c.member.MarkShared(state.Slot)
	c.member.markNextSequence(state.Slot)
	marked, err := c.member.WaitForChanges(c.ctx)
	c.sleepUpTo(20 * time.Millisecond)
	c.update(func() {
		if slot.connectionCount--; err == nil && marked.Slot == state.Slot && c.slots[state.Slot] != nil {
			slot.writes = append(slot.writes, "0-slot-"+c.sessionID)
			c.observeLocked(slot.writes, len(c.confirmed)+1)
		}
	})
	c.archiveSlot()
	return true, err
}

// archiveSlot may destroy the slot afterwards.
func (c *modelConnection) archiveSlot() {
	observer := c.trackMember(c.proxies[c.drawInt(len(c.proxies))].Observe(NewKey(newBinding(0))))
	defer observer.Leave()
	basis, err := observer.ReadCommittedState(c.ctx)
	var content string
	c.update(func() {
		if slot := c.slots[basis.Slot]; err == nil && slot != nil && slot.connectionCount == 0 {
			content = strings.Join(slot.writes, " ") + " "
		}
	})
	if content == "" {
		return
	}
	c.sleepUpTo(200 * time.Millisecond)
	err = observer.SaveArchive(c.ctx, basis, basis.GetChangeSequence(basis.Slot), strings.NewReader(content), c.drawInt(2) == 0)
	if isDestroyed := c.drawInt(2) == 0; isDestroyed && (err == nil || c.drawInt(4) == 0) {
		c.update(func() { c.slots[basis.Slot] = nil })
		// A connection may have marked the slot since, and SaveArchive may yet commit.
		state, _, readErr := observer.ReadState(c.ctx)
		sessionCount := c.countSessions()
		c.update(func() { c.mayBeLost = c.mayBeLost || readErr != nil || state.IsDirty() || sessionCount > 1 })
	}
}

// countSessions counts the members that have not left, apart from observers.
func (c *modelCluster) countSessions() (count int) {
	for _, proxy := range c.proxies {
		for member := range proxy.members.Range {
			m := member.(*Member)
			if m.mutex.Lock(); !m.isObserver() && !m.hasLeft {
				count++
			}
			m.mutex.Unlock()
		}
	}
	return count
}

func (c *modelConnection) restoreArchive(state State) error {
	archive := c.member.OpenArchive(c.ctx, state)
	defer archive.Close()
	content, err := io.ReadAll(archive)
	if err == nil {
		writes := strings.Fields(string(content))
		c.observe(writes, c.minimumCount)
		c.member.SetRestoredSlot(c.createSlot(writes), state)
	}
	return err
}
