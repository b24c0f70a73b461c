package visit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

const testLatency = 10 * time.Millisecond

var threeAgents = Owners{Agents: []string{"a", "b", "c"}}

func runOnCluster(t *testing.T, inventory Owners, test func(*testing.T, *modelCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := startModelCluster(0, inventory)
		defer c.stop()
		c.update(func() { c.latency = testLatency })
		test(t, c)
	})
}

func (c *modelCluster) enterVisit(t *testing.T, binding protocol.Binding) (*Member, State) {
	t.Helper()
	binding.SessionID = fmt.Sprint(c.drawInt(1 << 60))
	m := c.proxies[2].Join(binding, func(*Member) {})
	state, err := m.Enter(t.Context())
	testenv.RequireNoError(t, err)
	return m, state
}

// rankOwnerNames returns the owners of newBinding(0).
func (c *modelCluster) rankOwnerNames() (names []string) {
	for _, owner := range (&inventory{Owners: c.inventory}).rankOwners(NewKey(newBinding(0))) {
		names = append(names, owner.name)
	}
	return names
}

// commitDeltas appends a delta with a payload of each of sizes.
func commitDeltas(t *testing.T, m *Member, sizes ...int) Status {
	t.Helper()
	for index, version := 0, m.GetStatus().Version; index < len(sizes); index++ {
		m.Append(version+uint64(index)+1, protocol.Delta{Operations: []byte("write"), Payload: make([]byte, sizes[index])})
	}
	_, err := m.WaitForChanges(t.Context())
	testenv.RequireNoError(t, err)
	return m.GetStatus()
}

func (c *modelCluster) readPayloadSizes(t *testing.T) (sizes []int, err error) {
	t.Helper()
	m, state := c.enterVisit(t, newBinding(0))
	defer leaveVisit(m)
	for read, err := range m.ReadDeltas(t.Context(), 0, state.Version, WithPayloads) {
		if err != nil {
			return sizes, err
		}
		sizes = append(sizes, len(read.Payload))
	}
	return sizes, nil
}

func (c *modelCluster) expectPayloadSizes(t *testing.T, expected ...int) {
	t.Helper()
	if sizes, err := c.readPayloadSizes(t); err != nil || !slices.Equal(sizes, expected) {
		t.Errorf("the log has payloads of the sizes %v and the error %v, expected %v", sizes, err, expected)
	}
}

func (c *modelCluster) listHolderNames() (names []string) {
	for _, name := range c.rankOwnerNames() {
		if c.listOwners()[name].CountStoredBytes() > tailLimit {
			names = append(names, name)
		}
	}
	return names
}

func TestSmallDeltaCommitsInOneRoundTrip(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		m, _ := c.enterVisit(t, newBinding(0))
		defer leaveVisit(m)
		commitDeltas(t, m, 100)
		time.Sleep(time.Second)
		startTime := time.Now()
		if commitDeltas(t, m, 100); time.Since(startTime) != 2*testLatency {
			t.Errorf("the append took %s, expected %s", time.Since(startTime), 2*testLatency)
		}
	})
}

func TestPayloadIsSentToTwoMachines(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		const deltaCount, deltaSize = 256, 32 << 10
		owners := c.rankOwnerNames()
		c.proxies[2].GetMachine = func(name string) string { return fmt.Sprint(name == owners[2]) }
		m, _ := c.enterVisit(t, newBinding(0))
		defer leaveVisit(m)
		commitDeltas(t, m, slices.Repeat([]int{deltaSize}, deltaCount)...)
		if holders := c.listHolderNames(); !slices.Equal(holders, []string{owners[0], owners[2]}) {
			t.Errorf("of %v, of which the first two share a machine, the holders are %v", owners, holders)
		}
		c.update(func() {
			if ratio := float64(c.sentBytes) / (deltaCount * deltaSize); ratio < 2 || ratio > 2.02 {
				t.Errorf("each byte was sent %.3f times, expected 2", ratio)
			}
		})
	})
}

func TestManyWritersLeaveFewSegments(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		sizes := slices.Repeat([]int{5000}, 200)
		var state State
		for _, size := range sizes {
			m, _ := c.enterVisit(t, newBinding(0))
			state = commitDeltas(t, m, size).State
			leaveVisit(m)
		}
		segmentCount := len(state.Log.listSegments())
		if segmentCount > unmergedSegmentCount+9 {
			t.Errorf("%d writers have left %d segments", len(sizes), segmentCount)
		}
		if stored := c.owners[c.rankOwnerNames()[0]].CountStoredBytes(); stored != state.Log.getSize()+int64(segmentCount)*fileOverhead {
			t.Errorf("an owner stores %d bytes for a log of %d", stored, state.Log.getSize())
		}
		c.expectPayloadSizes(t, sizes...)
	})
}

// The second owner has missed the write, and so completes a majority with the first.
func TestOwnerWithAnOldDiskDoesNotVote(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
			owners := c.rankOwnerNames()
			m, _ := c.enterVisit(t, newBinding(0))
			commitDeltas(t, m, 1)
			oldDisk := copyDisk(c.owners[owners[0]], recoveryOutdated)
			if isEmpty {
				oldDisk = NewDirectory(returnTTL)
			}
			c.stopOwner(owners[1])
			missingOwner := copyDisk(c.owners[owners[1]], recoveryIntact)
			commitDeltas(t, m, 2)
			leaveVisit(m)
			c.stopOwner(owners[2])
			c.startOwner(owners[0], oldDisk)
			c.startOwner(owners[1], missingOwner)
			time.AfterFunc(time.Minute, func() { c.startOwner(owners[2], copyDisk(c.owners[owners[2]], recoveryIntact)) })
			time.Sleep(5 * time.Second)
			c.expectPayloadSizes(t, 1, 2)
		})
	}
}

// startPartialAppend returns a writer on proxy 1, whose second delta only the first owner has.
func (c *modelCluster) startPartialAppend(t *testing.T) *Member {
	m := joinSession(c.proxies[1], 0, "writer")
	commitDeltas(t, m, 1)
	time.Sleep(time.Minute + 10*time.Second) // The repairs that follow the start have ended.
	for _, name := range c.rankOwnerNames()[1:] {
		c.setLink(linkName{1, name}, linkPaused)
	}
	m.Append(2, protocol.Delta{Payload: make([]byte, 2)})
	time.Sleep(10 * testLatency)
	return m
}

func TestUnfinishedAppendThatALoginHasSeenStays(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		writer, owners := c.startPartialAppend(t), c.rankOwnerNames()
		for _, name := range owners {
			c.setLink(linkName{1, name}, linkCut)
		}
		defer c.healNetwork()
		defer writer.Leave()
		time.Sleep(time.Second)
		reader, state := c.enterVisit(t, newBinding(0))
		reader.update(reader.cancel)
		for _, name := range owners {
			c.setLink(linkName{2, name}, linkCut)
		}
		time.Sleep(time.Second)
		for _, name := range owners[1:] {
			c.setLink(linkName{2, name}, linkUp)
		}
		c.expectPayloadSizes(t, []int{1, 2}[:state.Version]...)
	})
}

func TestAnswerFromBeforeTheLossOfADiskDoesNotCount(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		writer, owners := c.startPartialAppend(t), c.rankOwnerNames()
		defer leaveVisit(writer)
		c.setLink(linkName{1, owners[0]}, linkPaused)
		c.startOwner(owners[0], NewDirectory(returnTTL))
		time.Sleep(time.Second)
		c.setLink(linkName{1, owners[2]}, linkUp)
		time.Sleep(time.Second)
		if writer.GetStatus().AppendedVersion == 2 {
			t.Error("a delta that one owner has is committed")
		}
		c.healNetwork()
		testenv.RequireNoError(t, writer.WaitForVersion(t.Context(), 2))
	})
}

// To the owners that answer, a new deployment is like the loss of their disks.
func TestNewDeploymentServesWithoutAnOwnerOnlyAfterReturnTTL(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		for _, name := range threeAgents.Agents {
			c.stopOwner(name)
		}
		for _, name := range threeAgents.Agents[:2] {
			c.startOwner(name, NewDirectory(returnTTL))
			time.Sleep(10 * time.Second)
		}
		expectVersion(t, c.proxies[0], 0, ErrNoQuorum)
		time.Sleep(returnTTL + renewalInterval)
		c.expectPayloadSizes(t)
	})
}

func TestConnectionsOfADirtySlotProposeNothing(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		markDirty := func() Record {
			m, _ := c.enterVisit(t, newBinding(0))
			m.KeepVisit()
			m.propose(func(state *State) { state.Slot = testSlot })
			m.MarkDirty(testSlot)
			_, err := m.WaitForChanges(t.Context())
			testenv.RequireNoError(t, err)
			leaveVisit(m)
			m.mutex.Lock()
			defer m.mutex.Unlock()
			return m.record
		}
		markDirty()
		second := markDirty()
		if third := markDirty(); third.Ballot != second.Ballot || !third.IsDirty() {
			t.Errorf("the third connection has left %+v, expected %+v", third, second)
		}
	})
}

func TestIntactOwnerVotesBesideAFailedOne(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		owners := c.rankOwnerNames()
		m, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, m, 9000)
		leaveVisit(m)
		c.stopOwner(owners[1])
		c.startOwner(owners[0], copyDisk(c.owners[owners[0]], recoveryIntact))
		startTime := time.Now()
		if c.expectPayloadSizes(t, 9000); time.Since(startTime) > 2*time.Second {
			t.Errorf("the read took %s", time.Since(startTime))
		}
	})
}

func TestLogSurvivesTheLossOfEachCopyInTurn(t *testing.T) {
	for name, loseCopy := range map[string]func(*testing.T, *modelCluster, string){
		"empty disk": func(_ *testing.T, c *modelCluster, name string) { c.startOwner(name, NewDirectory(returnTTL)) },
		"damage": func(t *testing.T, c *modelCluster, name string) {
			damageBlobs(c.owners[name])
			request := callRequest{Key: NewKey(newBinding(0)), Frames: frameRange{First: 1, Last: 1}}
			c.owners[name].updateEntry(request.Key, func(e *entry) { request.Blob = e.record.listBlobs()[0] })
			if c.proxies[2].readBlob(t.Context(), name, time.Second, request, func(Entry) error { return nil }) == nil {
				t.Error("a damaged copy was read")
			}
		},
		"absence": func(t *testing.T, c *modelCluster, name string) {
			c.stopOwner(name)
			time.Sleep(absenceTimeout + time.Second)
			if c.startOwner(name, NewDirectory(returnTTL)); len(c.listHolderNames()) != copyCount {
				t.Errorf("the holders during the absence of %s were %v", name, c.listHolderNames())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
				m, _ := c.enterVisit(t, newBinding(0))
				commitDeltas(t, m, 600_000)
				leaveVisit(m)
				for _, name := range c.listHolderNames() {
					loseCopy(t, c, name)
					time.Sleep(time.Second)
				}
				c.expectPayloadSizes(t, 600_000)
			})
		})
	}
}

func TestLogMovesToTheOwnersOfALargerInventory(t *testing.T) {
	runOnCluster(t, Owners{Agents: []string{"single"}}, func(t *testing.T, c *modelCluster) {
		m, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, m, 9000)
		leaveVisit(m)
		c.setInventory(threeAgents)
		time.Sleep(time.Second)
		c.stopOwner("single")
		c.update(func() { c.removed["single"] = true })
		c.expectPayloadSizes(t, 9000)
	})
}

func TestVisitWithoutItsBlobsIsRefusedUntilItExpires(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		m, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, m, 9000)
		leaveVisit(m)
		for _, d := range c.listOwners() {
			damageBlobs(d)
		}
		for endTime := time.Now().Add(returnTTL - time.Minute); time.Now().Before(endTime); time.Sleep(30 * time.Second) {
			if sizes, err := c.readPayloadSizes(t); !errors.Is(err, ErrLost) {
				t.Fatalf("the log has %v and the error %v, expected ErrLost", sizes, err)
			}
		}
		time.Sleep(time.Minute)
		c.expectPayloadSizes(t)
	})
}

func TestSilentConnectionKeepsTheLog(t *testing.T) {
	for _, size := range []int{1, 9000} {
		runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
			m, _ := c.enterVisit(t, newBinding(0))
			commitDeltas(t, m, size)
			leaveVisit(m)
			silent := joinSession(c.proxies[0], 0, "silent")
			defer leaveVisit(silent)
			time.Sleep(2 * returnTTL)
			c.expectPayloadSizes(t, size)
		})
	}
}

// fillVisit appends as much as an emulator would confirm.
func (c *modelCluster) fillVisit(t *testing.T, source string, targetIndex byte) (size int) {
	t.Helper()
	binding := protocol.Binding{Protocol: "ssh", Source: netip.MustParseAddrPort(source), Target: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, targetIndex}), 22)}
	m, _ := c.enterVisit(t, binding)
	defer leaveVisit(m)
	const deltaSize = 128 << 10
	for ; m.GetStatus().RemainingBytes >= deltaSize; size += deltaSize {
		testenv.RequireNoError(t, commitDeltas(t, m, deltaSize).AppendErr)
	}
	return size
}

func TestQuotaEndsBeforeTheOwnersRefuse(t *testing.T) {
	runOnCluster(t, Owners{Agents: []string{"single"}}, func(t *testing.T, c *modelCluster) {
		c.owners["single"].SetLimits(config.VisitStorage{VisitMiB: 4, SourceMiB: 6, NodeMiB: 16})
		for index, step := range []struct {
			source, limit string
			expectedMiB   int
		}{
			{"[2001:db8::1]:1", "visit", 4}, {"[2001:db8::2]:1", "source", 2}, {"198.18.0.1:1", "visit", 4},
			{"198.18.0.2:1", "node", 2}, {"198.18.0.3:1", "small log", 1}, {"198.18.0.4:1", "small log", 1}, {"198.18.0.5:1", "reserve", 0},
		} {
			if size := c.fillVisit(t, step.source, byte(index)); (size+256<<10)>>20 != step.expectedMiB {
				t.Errorf("%s has written %d bytes, expected the %s limit of %d MiB", step.source, size, step.limit, step.expectedMiB)
			}
		}
		m, _ := c.enterVisit(t, newBinding(9))
		defer leaveVisit(m)
		if status := commitDeltas(t, m, 1<<19, 1<<19, 1<<19, 1<<19, 1<<19, 1<<19); !errors.Is(status.AppendErr, ErrFull) {
			t.Errorf("an append beyond the quota has the error %v, expected ErrFull", status.AppendErr)
		}
		if size := c.owners["single"].CountStoredBytes(); size > 16<<20 {
			t.Errorf("the owner stores %d bytes", size)
		}
	})
}

func TestArchiveReplacesTheLogUnlessACommandIntervenes(t *testing.T) {
	t.Run("another session writes", func(t *testing.T) { checkArchiveReplacesTheLog(t, false) })
	t.Run("the slot's creator writes", func(t *testing.T) { checkArchiveReplacesTheLog(t, true) })
}

func checkArchiveReplacesTheLog(t *testing.T, isCreator bool) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		m, _ := c.enterVisit(t, newBinding(0))
		defer leaveVisit(m)
		slot := Slot{Decoy: "full", SessionID: "departed"}
		if isCreator {
			slot.SessionID = m.binding.SessionID
		}
		version := commitDeltas(t, m, 900_000).Version
		markDirty := func() State {
			m.markNextSequence(slot)
			state, err := m.ReadCommittedState(t.Context())
			testenv.RequireNoError(t, err)
			return state
		}
		if m.SetSlot(slot, version-1); markDirty().HasSlot() {
			t.Error("a slot without the last delta was set")
		}
		m.SetSlot(slot, version)
		content := make([]byte, 3*chunkSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
		outdated, basis := markDirty(), markDirty()
		if err := m.SaveArchive(t.Context(), outdated, outdated.GetChangeSequence(outdated.Slot), bytes.NewReader(content), false); !errors.Is(err, ErrConflict) {
			t.Errorf("an outdated archive has the error %v, expected ErrConflict", err)
		}
		truncated := io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrUnexpectedEOF))
		if m.SaveArchive(t.Context(), basis, basis.GetChangeSequence(basis.Slot), truncated, false) == nil || !m.GetStatus().IsDirty() {
			t.Error("a truncated archive was saved")
		}
		testenv.RequireNoError(t, m.SaveArchive(t.Context(), basis, basis.GetChangeSequence(basis.Slot), bytes.NewReader(content), false))
		time.Sleep(time.Second)
		if isCreator { // The log stays for its failover, until an archive follows its departure.
			if state := m.GetStatus().State; state.IsDirty() || !state.HasArchive() || state.SoleWriter != slot.SessionID || state.Log.getSize() < 900_000 {
				t.Errorf("the state is %+v, expected an archive beside the creator's log", state)
			}
			leaveVisit(m)
			m = c.proxies[0].Observe(NewKey(m.binding))
			defer leaveVisit(m)
			time.Sleep(time.Second)
			basis, err := m.ReadCommittedState(t.Context())
			testenv.RequireNoError(t, err)
			testenv.RequireNoError(t, m.SaveArchive(t.Context(), basis, basis.GetChangeSequence(basis.Slot), bytes.NewReader(content), false))
			time.Sleep(time.Second)
		}
		state, holders := m.GetStatus().State, c.listHolderNames()
		if stored := c.owners[holders[0]].CountStoredBytes(); state.IsDirty() || len(holders) != copyCount || stored != state.Archive.Size+fileOverhead {
			t.Errorf("the holders %v store %d bytes for the state %+v", holders, stored, state)
		}
		archive := m.OpenArchive(t.Context(), state)
		defer archive.Close()
		start := make([]byte, 1000)
		_, err := io.ReadFull(archive, start)
		testenv.RequireNoError(t, err)
		c.stopOwner(holders[0])
		if rest, err := io.ReadAll(archive); err != nil || !bytes.Equal(append(start, rest...), content) {
			t.Errorf("the archive has %d further bytes and the error %v", len(rest), err)
		}
	})
}

// Each member is told all that the source has left, and the owners accept what an emulator has applied.
func TestKnownIssueOfConcurrentUploadsBeyondTheirSourcesBound(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		const sourceLimit, size = 1 << 20, 700 << 10
		for _, d := range c.listOwners() {
			d.SetLimits(config.VisitStorage{VisitMiB: 1, SourceMiB: 1, NodeMiB: 64})
		}
		var members []*Member
		for _, protocolName := range []string{"ssh", "modbus"} {
			binding := newBinding(0)
			binding.Protocol = protocolName
			m, _ := c.enterVisit(t, binding)
			defer leaveVisit(m)
			members = append(members, m)
		}
		var grantedSize, confirmedSize uint64
		for _, m := range members {
			grantedSize += m.GetStatus().RemainingBytes
		}
		for _, m := range members {
			confirmedSize += size * commitDeltas(t, m, size).AppendedVersion
		}
		if grantedSize <= sourceLimit || confirmedSize <= sourceLimit {
			t.Errorf("%d bytes were granted and %d confirmed, so quota-1 no longer passes the bound of %d", grantedSize, confirmedSize, sourceLimit)
		}
	})
}
