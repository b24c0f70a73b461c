package pool

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

func TestSessionReusesCheapDecoyOnlyIfNoOtherIsLeft(t *testing.T) {
	p := startCluster(t, 1).startPool(t)
	request := newRequest(protocol.Cheap)
	request.Exclude = []string{"cheap-0b"}
	first := openLease(t, p, request)
	request.Exclude = nil
	second := openLease(t, p, request)
	if first.Decoy() == second.Decoy() {
		t.Errorf("both leases are on %s", first.Decoy())
	}
	request.Exclude = []string{first.Decoy()}
	third := openLease(t, p, request)
	if third.Decoy() != second.Decoy() {
		t.Errorf("the third lease is on the excluded %s", third.Decoy())
	}
	request.Exclude = append(request.Exclude, second.Decoy())
	expectUnavailable(t, p, request)
	third.Close()
	first.Close()
	second.Close()
	if len(p.placements) != 0 {
		t.Errorf("placements %v remain", p.placements)
	}
}

func TestDrainedDecoyKeepsSessionsAndGetsNoMore(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPool(t)
	lease := openLease(t, p, newRequest(protocol.Full))
	drained := c.inventory[0].Hosts[0]
	drained.Decoys = slices.Clone(drained.Decoys)
	drained.Decoys[2].Drained = true
	p.SetAgents([]config.Agent{{Node: c.inventory[0].Node, Hosts: []config.DecoyHost{drained}}}, Position{})
	expectUnavailable(t, p, newRequest(protocol.Full))
	readSlotID(t, lease)
	if !p.Ready() {
		t.Error("a drained decoy made the pool unready")
	}
}

func TestSilentHostIsAvoidedAndKeepsOnlyItsClaimedSlots(t *testing.T) {
	faults := map[string]func(c *testCluster) *pausableListener{
		"paused agent": func(c *testCluster) *pausableListener { return c.agents[0] },
		"paused host":  func(c *testCluster) *pausableListener { return c.hosts[0].listener },
	}
	for name, selectListener := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 1)
			p := c.startPool(t)
			request := newRequest(protocol.Full)
			request.Exclude = []string{"full-1"}
			var wasSuspect atomic.Bool
			request.HandleSuspicion = func() { wasSuspect.CompareAndSwap(false, p.IsSuspect("full-0")) }
			affected, cheapRequest := openLease(t, p, request), newRequest(protocol.Cheap)
			cheapRequest.Decoy = "cheap-0a"
			cheap, expectedSlot := openLease(t, p, cheapRequest), readSlotID(t, affected)

			selectListener(c).paused.Store(true)
			testenv.RequireNoError(t, affected.Write(protocol.Message{Flags: protocol.Submit}))
			testenv.WaitUntil(t, "the lease is notified that full-0 is suspect", wasSuspect.Load)
			for range 10 {
				if lease := openLease(t, p, newRequest(protocol.Cheap)); !strings.HasPrefix(readSlotID(t, lease), "cheap-1") {
					t.Errorf("leased %s", lease.Decoy())
				}
			}
			expectFailure(t, cheap)
			waitUntilAvailable(t, p, 3)
			selectListener(c).paused.Store(false)
			if reply, err := affected.Read(); err != nil || string(reply.Data) != expectedSlot {
				t.Errorf("the reply after the pause is %q (error: %v), expected %q", reply.Data, err, expectedSlot)
			}
			waitUntilAvailable(t, p, 6)
			testenv.WaitUntil(t, "full-0 is not suspect", func() bool { return !p.IsSuspect("full-0") })
			readSlotID(t, openLease(t, p, request))
		})
	}
}

func TestOpenRetriesAfterARefusal(t *testing.T) {
	c := startCluster(t, 2)
	p := c.startPool(t)
	c.hosts[0].refusing.Store(true)
	for range 10 {
		readSlotID(t, openLease(t, p, newRequest(protocol.Cheap)))
	}
}

func TestEscalationEvictsOnlyAnUnclaimedLease(t *testing.T) {
	c := startCluster(t, 1)
	p, request := c.startPool(t), newRequest(protocol.Full)
	request.Speculative = true
	speculative, claimed := openLease(t, p, request), openLease(t, p, request)
	acknowledged := make(chan struct{})
	claimed.Claim(func() { close(acknowledged) })
	<-acknowledged
	expectUnavailable(t, p, request)

	other := c.startPool(t)
	openLease(t, other, newRequest(protocol.Full))
	speculative.Claim(func() { t.Error("the claim of an evicted lease was acknowledged") })
	expectFailure(t, speculative)
	expectUnavailable(t, other, newRequest(protocol.Full))
	readSlotID(t, claimed)
}

func TestRetainedSlotOutlivesItsProxyAndOthersDoNot(t *testing.T) {
	c := startCluster(t, 1)
	first, second, request := c.startPool(t), c.startPool(t), newRequest(protocol.Full)
	openLease(t, first, newRequest(protocol.Full)).Close()
	lease := openLease(t, first, request)
	lease.Retain()
	expected := readSlotID(t, lease)
	first.Close()
	testenv.WaitUntil(t, "only the retained slot is left", func() bool {
		return c.hosts[0].slotCount.Load() == 1
	})

	request.Slot = visit.Slot{Decoy: lease.Decoy(), SessionID: request.Binding.SessionID, Leg: request.Binding.Leg}
	request.Binding.SessionID = "returning"
	lease, err := second.OpenInSlot(t.Context(), request)
	testenv.RequireNoError(t, err)
	if actual := readSlotID(t, lease); actual != expected {
		t.Errorf("returned to slot %s, expected %s", actual, expected)
	}
	request.Binding = newRequest(protocol.Full).Binding
	if _, err := second.OpenInSlot(t.Context(), request); !errors.Is(err, visit.ErrSlotGone) {
		t.Errorf("another visit got the error %v, expected %v", err, visit.ErrSlotGone)
	}
}

func TestFollowerReachesASlotWhoseDecoyWouldNotBeSelected(t *testing.T) {
	c := startCluster(t, 1)
	p, request := c.startPool(t), newRequest(protocol.Full)
	first := openLease(t, p, request)
	first.Retain()
	expected := readSlotID(t, first)
	request.Slot = visit.Slot{Decoy: first.Decoy(), SessionID: request.Binding.SessionID, Leg: request.Binding.Leg}
	request.Binding.SessionID, request.Exclude = "follower", []string{first.Decoy()}
	testenv.WaitUntil(t, "the agent has retained the slot", func() bool {
		return p.ChangeSlot(t.Context(), request.Binding, request.Slot, link.SlotRenew) == nil
	})
	if actual := readSlotID(t, openLease(t, p, request)); actual != expected {
		t.Errorf("the follower is in slot %s, expected %s", actual, expected)
	}
}

// A login cancels the open once its visit has another slot.
func TestOpenInSlotWaitsForASilentSlotUntilItIsCanceled(t *testing.T) {
	request := newRequest(protocol.Full)
	request.Slot = visit.Slot{Decoy: "full-0", SessionID: "departed"} // A fakeHost never lists its slots.
	p := startCluster(t, 1).startPool(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(200*time.Millisecond, cancel).Stop() // any time will do
	_, err := p.OpenInSlot(ctx, request)
	if ctx.Err() == nil || err == nil || errors.Is(err, ErrSlotUnreachable) || errors.Is(err, visit.ErrSlotGone) {
		t.Errorf("OpenInSlot returned %v while its context had the error %v, expected no verdict on the slot after the cancellation", err, ctx.Err())
	}
}

func TestUnconfirmedContainmentEndsAndRefusesSessions(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPool(t)
	lease := openLease(t, p, newRequest(protocol.Full))
	c.firewall.failing.Store(true)
	expectFailure(t, lease)
	expectUnavailable(t, p, newRequest(protocol.Cheap))
	testenv.WaitUntil(t, "the link is down", func() bool { return !c.firewall.linksUp.Load() && !p.Ready() })
	c.firewall.failing.Store(false)
	testenv.WaitUntil(t, "the pool is ready", p.Ready)
}
