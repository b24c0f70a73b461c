package pool

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

func TestCostOrdersDecoys(t *testing.T) {
	peer := &member{host: &host{agent: &agentLink{}}}
	other := &host{agent: &agentLink{}}
	suspect := &host{agent: &agentLink{}, detector: &silenceDetector{}}
	suspect.detector.isSuspect.Store(true)
	ascending := []*member{
		{host: other},
		{host: other, load: link.Load{IdleCount: 1}},
		{host: other, openCount: 1},
		{host: other, load: link.Load{SessionCount: 9}},
		{host: &host{agent: other.agent, slowness: slowness{endTime: time.Now().Add(time.Hour)}}},
		{host: &host{agent: peer.host.agent}},
		{host: peer.host},
		{host: other, load: link.Load{SessionCount: 10, ClaimedCount: 9}},
		{host: &host{agent: &agentLink{overdueCount: 1}}},
		{host: &host{agent: &agentLink{overdueCount: 1}, overdueCount: 1}},
		{host: suspect},
		{host: other, load: link.Load{SessionCount: 10, ClaimedCount: 10}},
	}
	previous := -1
	for index, candidate := range ascending {
		candidate.SessionLimit = 10
		candidate.host.detector = cmp.Or(candidate.host.detector, &silenceDetector{})
		cost := candidate.computeCost(time.Now(), false, []*member{peer})
		if cost <= previous {
			t.Errorf("decoy %d costs %d, expected more than %d", index, cost, previous)
		}
		previous = cost
	}
}

func TestSubsetIsBoundedEvenAndCoversEachClass(t *testing.T) {
	const agentCount, proxyCount = 1000, 100
	inventory := make([]config.Agent, agentCount)
	for index := range inventory {
		inventory[index].Name = fmt.Sprint("agent-", index)
		inventory[index].Hosts = []config.DecoyHost{{Decoys: []config.Decoy{{Tier: protocol.Full, Persona: "web"}}}}
	}
	inventory[0].Hosts[0].Decoys[0].Persona = "rare"
	proxyCounts := map[string]int{}
	for index := range proxyCount {
		subset := selectSubset(fmt.Sprint("proxy-", index), inventory)
		if len(subset) != subsetSize+1 || !subset["agent-0"] {
			t.Fatalf("proxy %d uses %d agents, with the rare persona: %t", index, len(subset), subset["agent-0"])
		}
		for name := range subset {
			proxyCounts[name]++
		}
	}
	delete(proxyCounts, "agent-0")
	if busiest := slices.Max(slices.Collect(maps.Values(proxyCounts))); busiest > 20 || len(proxyCounts) < 990 {
		t.Errorf("%d agents are used, and the busiest has %d proxies", len(proxyCounts), busiest)
	}
}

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
	p.SetAgents([]config.Agent{{Node: c.inventory[0].Node, Hosts: []config.DecoyHost{drained}}})
	expectUnavailable(t, p, newRequest(protocol.Full))
	readSlotID(t, lease)
	if !p.Ready() {
		t.Error("a drained decoy made the pool unready")
	}
}

func TestOpenAvoidsAFaultyDecoyWhoseLegsFail(t *testing.T) {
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
			affected := openLease(t, p, request)

			selectListener(c).paused.Store(true)
			testenv.RequireNoError(t, affected.Write(protocol.Message{Flags: protocol.Submit}))
			testenv.WaitUntil(t, "the lease is notified that full-0 is suspect", wasSuspect.Load)
			for range 10 {
				if lease := openLease(t, p, newRequest(protocol.Cheap)); !strings.HasPrefix(readSlotID(t, lease), "cheap-1") {
					t.Errorf("leased %s", lease.Decoy())
				}
			}
			expectFailure(t, affected)
			waitUntilAvailable(t, p, 3)
			selectListener(c).paused.Store(false)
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
	claimed.Claim()
	readSlotID(t, claimed)
	expectUnavailable(t, p, request)

	other := c.startPool(t)
	openLease(t, other, newRequest(protocol.Full))
	expectFailure(t, speculative)
	expectUnavailable(t, other, newRequest(protocol.Full))
	readSlotID(t, claimed)
}

func TestRetainedSlotOutlivesItsProxyAndOthersDoNot(t *testing.T) {
	c := startCluster(t, 1)
	first, second, request := c.startPool(t), c.startPool(t), newRequest(protocol.Full)
	openLease(t, first, newRequest(protocol.Full))
	lease := openLease(t, first, request)
	lease.Retain()
	expected := readSlotID(t, lease)
	first.Close()
	testenv.WaitUntil(t, "only the retained slot is left", func() bool {
		return c.hosts[0].slotCount.Load() == 1 && second.HasRetained(request.Binding)
	})

	request.Returning = true
	if actual := readSlotID(t, openLease(t, second, request)); actual != expected {
		t.Errorf("returned to slot %s, expected %s", actual, expected)
	}
	request.Binding = newRequest(protocol.Full).Binding
	expectUnavailable(t, second, request)
}

func TestRetainedSlotIsFoundOutsideTheSubset(t *testing.T) {
	c := startCluster(t, slices.Repeat([]int{1}, subsetSize+2)...)
	first, second := c.startNamedPool(t, "proxy-1"), c.startNamedPool(t, "proxy-2")
	request, secondSubset := newRequest(protocol.Full), selectSubset("proxy-2", c.inventory)
	for _, agent := range c.inventory {
		for _, settings := range agent.Hosts[0].Decoys {
			if secondSubset[agent.Name] {
				request.Exclude = append(request.Exclude, settings.Name)
			}
		}
	}
	expectUnavailable(t, second, request)
	lease := openLease(t, first, request)
	lease.Retain()
	testenv.WaitUntil(t, "the other proxy knows the slot", func() bool { return second.HasRetained(request.Binding) })
	request.Returning = true
	if actual, expected := readSlotID(t, openLease(t, second, request)), readSlotID(t, lease); actual != expected {
		t.Errorf("returned to slot %s, expected %s", actual, expected)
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

func BenchmarkOpen(b *testing.B) {
	p := startCluster(b, 1).startPool(b)
	for b.Loop() {
		openLease(b, p, newRequest(protocol.Cheap)).Close()
	}
}

func BenchmarkExchange(b *testing.B) {
	lease := openLease(b, startCluster(b, 1).startPool(b), newRequest(protocol.Cheap))
	for b.Loop() {
		readSlotID(b, lease)
	}
}

func BenchmarkUpload(b *testing.B) {
	lease := openLease(b, startCluster(b, 1).startPool(b), newRequest(protocol.Cheap))
	piece := protocol.Message{Data: make([]byte, 32<<10)}
	b.SetBytes(int64(len(piece.Data)))
	for b.Loop() {
		testenv.RequireNoError(b, lease.Write(piece))
	}
}
