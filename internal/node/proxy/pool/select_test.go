package pool

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

func TestCostOrdersDecoys(t *testing.T) {
	p := New(Options{Machine: "local"})
	newHost := func(machine string) *host {
		return &host{agent: newAgentLink(p, config.Agent{Node: config.Node{Machine: machine}}), health: newHostHealth(nil)}
	}
	peer := &member{host: newHost("peer")}
	local, slow, sibling, overdue, silent := newHost("local"), newHost("local"), newHost("peer"), newHost("local"), newHost("local")
	slow.health.slowEndTime.Store(new(time.Now().Add(time.Hour)))
	sibling.agent = peer.host.agent
	overdue.health.overdueCount.Store(1)
	silent.health.isSilent.Store(true)
	ascending := []*member{
		{host: local},
		{host: local, load: link.Load{IdleCount: 1}},
		{host: local, openCount: 1},
		{host: local, load: link.Load{SessionCount: 9}},
		{host: slow},
		{host: newHost("remote")},
		{host: newHost("peer")},
		{host: sibling},
		{host: peer.host},
		{host: local, load: link.Load{SessionCount: 10, ClaimedCount: 9}},
		{host: overdue},
		{host: silent},
		{host: local, load: link.Load{SessionCount: 10, ClaimedCount: 10}},
	}
	previous := -1
	for index, target := range ascending {
		target.SessionLimit, target.Tier = 10, protocol.Cheap
		cost := candidate{member: target}.computeCost(time.Now(), &Request{}, []*member{peer})
		if cost <= previous {
			t.Errorf("decoy %d costs %d, expected more than %d", index, cost, previous)
		}
		previous = cost
	}
}

func TestSubsetIsBoundedEvenAndCoversEachClass(t *testing.T) {
	for _, size := range []struct{ agentCount, proxyCount, expectedSize int }{{14, 14, 6}, {1000, 1000, 6}, {1000, 100, 60}, {16, 12, 8}} {
		inventory := make([]config.Agent, size.agentCount)
		for index := range inventory {
			inventory[index].Name = fmt.Sprint("agent-", index)
			inventory[index].Hosts = []config.DecoyHost{{Decoys: []config.Decoy{{Tier: protocol.Full, Persona: "web"}}}}
		}
		inventory[0].Hosts[0].Decoys = append(inventory[0].Hosts[0].Decoys, config.Decoy{Tier: protocol.Full, Persona: "rare"})
		proxyCounts := map[string]int{}
		for index := range size.proxyCount {
			subsets := selectSubsets(inventory, "proxy-machine", Position{Index: index, Count: size.proxyCount})
			common, rare := subsets[class{tier: protocol.Full, persona: "web"}], subsets[class{tier: protocol.Full, persona: "rare"}]
			if len(common) != size.expectedSize || !rare["agent-0"] {
				t.Fatalf("%+v: proxy %d uses %d agents, and for the rare persona %v", size, index, len(common), rare)
			}
			for name := range common {
				proxyCounts[name]++
			}
		}
		counts := slices.Collect(maps.Values(proxyCounts))
		if len(counts) != size.agentCount || slices.Max(counts) > slices.Min(counts)+1 {
			t.Errorf("%+v: %d agents have %d to %d proxies", size, len(counts), slices.Min(counts), slices.Max(counts))
		}
	}
}

func TestPrimaryIsLocalAndVotersAreOnTwoOtherMachines(t *testing.T) {
	p := startCluster(t, 1, 1, 1).startPoolOn(t, "machine-1")
	request := newRequest(protocol.Cheap)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for range 20 {
		var machines []string
		for range 3 {
			target := p.selectMemberLocked(request)
			p.newLeaseLocked(request.Binding.SessionID, target)
			machines = append(machines, target.host.agent.node.Machine)
		}
		if machines[0] != "machine-1" || len(slices.Compact(slices.Sorted(slices.Values(machines)))) != 3 {
			t.Fatalf("the decoys are on %q, expected machine-1 and two others", machines)
		}
		clear(p.placements)
	}
}

func TestLeaseMovesToAProxyThatHasNoLinkToItsAgent(t *testing.T) {
	c := startCluster(t, 1, 1)
	first := c.startPoolOn(t, "machine-0")
	second := New(first.options)
	t.Cleanup(second.Close)
	inventory := slices.Clone(c.inventory)
	drained := inventory[0].Hosts[0]
	drained.Decoys = []config.Decoy{drained.Decoys[0]}
	drained.Decoys[0].Drained = true
	inventory[0].Hosts = []config.DecoyHost{drained}
	second.SetAgents(inventory, Position{})

	request := newRequest(protocol.Cheap)
	request.Decoy = "cheap-0a"
	lease := openLease(t, first, request)
	testenv.RequireNoError(t, lease.Write(protocol.Message{Flags: protocol.Submit}))
	token, err := lease.Suspend()
	testenv.RequireNoError(t, errors.Join(err, lease.Close()))
	first.Close()
	resumed, err := second.Resume(t.Context(), request, token, 1)
	testenv.RequireNoError(t, err)
	if reply, err := resumed.Read(); err != nil || !strings.HasPrefix(string(reply.Data), "cheap-0a") {
		t.Errorf("the reply is %q (error: %v), expected that of cheap-0a", reply.Data, err)
	}
}

func TestSlowHostIsAvoidedAndTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, fast, slow := New(Options{}), newHostHealth(nil), newHostHealth(nil)
		for index := range 200 {
			p.observeOpen(fast, class{}, 2*time.Millisecond)
			if index%4 == 0 {
				p.observeOpen(slow, class{}, 20*time.Millisecond)
			}
		}
		p.observeOpen(fast, class{}, time.Second)
		if fast.getState(time.Now()) != hostHealthy || slow.getState(time.Now()) != hostSlow || slow.getState(time.Now().Add(2*latencyHalfLife)) != hostHealthy {
			t.Errorf("the fast host is slow until %s and the slow one until %s", fast.slowEndTime.Load(), slow.slowEndTime.Load())
		}
		if delay := slow.computeHedgeDelay(class{}); delay < 40*time.Millisecond || delay > 50*time.Millisecond {
			t.Errorf("the hedge delay for opens of 20 ms is %s, expected about 40 ms", delay)
		}
	})
}

func TestSlowerMachineGetsFewerSlots(t *testing.T) {
	p := New(Options{})
	// The first two machines are preferred, and the first has half the speed.
	percentsPerSlot := []float64{2.5, 1.25, 1.25}
	var candidates []candidate
	for index := range percentsPerSlot {
		parent := &host{agent: newAgentLink(p, config.Agent{}), health: newHostHealth(nil)}
		candidates = append(candidates, candidate{&member{Decoy: config.Decoy{Tier: protocol.Full}, host: parent, available: true}, index < 2})
	}
	request := Request{Tier: protocol.Full}
	p.classes = map[class][]candidate{request.getClass(): candidates}
	for range 100 {
		p.selectMemberLocked(request).load.SessionCount++
		for index, option := range candidates {
			option.load.CPUPercent = int(percentsPerSlot[index] * float64(option.load.SessionCount))
		}
	}
	if slow, other := candidates[0].load, candidates[2].load; slow.CPUPercent > other.CPUPercent+15 {
		t.Errorf("the slow machine has the load %+v, and one that is not preferred %+v", slow, other)
	}
}

func TestFullHostLoadFollowsItsReports(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPool(t)
	for _, percent := range []int{25, 80} {
		c.hosts[0].control.Load().Send(link.FrameUtilization, link.Utilization{CPUPercent: percent})
		testenv.WaitUntil(t, fmt.Sprint("the load is ", percent), func() bool { return p.GetFullHostLoad() == percent })
	}
}
