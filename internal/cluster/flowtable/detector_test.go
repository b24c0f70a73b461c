package flowtable

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"decoysplice/internal/cluster/config"
)

type proxyFault string

const (
	faultNone    proxyFault = "none"
	faultExit    proxyFault = "exit"
	faultRestart proxyFault = "restart"
	faultPause   proxyFault = "pause"
	faultPower   proxyFault = "power loss"
)

// detectorCluster has as many switches as proxies. fault applies to the first proxy.
type detectorCluster struct {
	detectors []Detector
	proxies   []Proxy
	fault     proxyFault
	// isIsolated makes the first switch lose all packets.
	isIsolated  bool
	hasStandbys bool
	// isSecondPaused applies to the second proxy.
	isSecondPaused         bool
	packetCount, lossCount int
}

func newDetectorCluster(size int) *detectorCluster {
	c := &detectorCluster{detectors: make([]Detector, size), fault: faultNone}
	for index := range size {
		c.proxies = append(c.proxies, Proxy{Name: fmt.Sprint(index), Weight: 1})
	}
	c.runFor(time.Second)
	c.packetCount = 0
	return c
}

func (c *detectorCluster) runFor(duration time.Duration) {
	steering := config.Steering{EvictionTimeout: 30 * time.Second, LossTimeout: 1200 * time.Millisecond}
	for range duration / ProbeInterval {
		for index := range c.detectors {
			actions := c.detectors[index].Tick(c.proxies, index, len(c.detectors), steering)
			c.lossCount += len(actions.Losses)
			c.packetCount += len(actions.Probes) + len(actions.Echoes) + len(actions.Hints)*len(c.detectors)
			if index > 0 || !c.isIsolated {
				c.deliverPackets(index, actions)
			}
		}
	}
}

func (c *detectorCluster) deliverPackets(senderIndex int, actions Actions) {
	sender := &c.detectors[senderIndex]
	for _, proxy := range actions.Probes {
		switch {
		case c.isSecondPaused && proxy == c.proxies[1]:
		case proxy != c.proxies[0] || c.fault == faultNone:
			sender.HandleStatus(proxy.Name, Status{Incarnation: 1, IsReady: true, HasStandbys: c.hasStandbys})
		case c.fault == faultRestart:
			sender.HandleStatus(proxy.Name, Status{Incarnation: 2, IsReady: true})
		case c.fault == faultExit:
			sender.HandleRefusal(proxy.Name)
		}
	}
	for _, proxy := range actions.Echoes {
		if proxy != c.proxies[0] || c.fault != faultPower {
			sender.HandleEcho(proxy.Name)
		}
	}
	for _, proxy := range actions.Hints {
		for index := range c.detectors {
			if index != senderIndex {
				c.detectors[index].HandleHint(proxy.Name)
			}
		}
	}
}

func (c *detectorCluster) requireHealth(t *testing.T, expected Health) {
	t.Helper()
	for index := range c.detectors {
		if health, _ := c.detectors[index].GetHealth(); health["0"] != expected {
			t.Fatalf("fault %q: switch %d finds the proxy %s, expected %s", c.fault, index, health["0"], expected)
		}
	}
}

func TestIdleTrafficPerNodeIsIndependentOfClusterSize(t *testing.T) {
	for _, size := range []int{10, 100} {
		c := newDetectorCluster(size)
		c.runFor(time.Second)
		if c.packetCount > 40*size {
			t.Errorf("%d switches sent %d packets in a second, expected at most 40 each", size, c.packetCount)
		}
	}
}

func TestAllSwitchesDetectEachFaultInTime(t *testing.T) {
	const size = 40
	for _, test := range []struct {
		fault     proxyFault
		duration  time.Duration
		expected  Health
		lossCount int
	}{
		{faultExit, 400 * time.Millisecond, Dead, size},
		{faultRestart, 400 * time.Millisecond, Ready, size},
		{faultPower, 800 * time.Millisecond, Silent, 0},
		{faultPower, 1600 * time.Millisecond, Dead, size},
		{faultPause, 29 * time.Second, Silent, 0},
		{faultPause, 31 * time.Second, Dead, size},
	} {
		c := newDetectorCluster(size)
		c.fault = test.fault
		c.runFor(test.duration)
		c.requireHealth(t, test.expected)
		if c.lossCount != test.lossCount {
			t.Errorf("fault %q: %d losses after %s, expected %d", test.fault, c.lossCount, test.duration, test.lossCount)
		}
		c.fault = faultNone
		c.runFor(400 * time.Millisecond)
		c.requireHealth(t, Ready)
	}
}

func TestIsolatedSwitchResetsNoFlow(t *testing.T) {
	c := newDetectorCluster(10)
	c.isIsolated = true
	c.runFor(20 * time.Second)
	c.isIsolated = false
	c.runFor(time.Second)
	c.requireHealth(t, Ready)
	if c.lossCount != 0 {
		t.Errorf("%d losses, expected none", c.lossCount)
	}
}

func TestOnlyOutliersLoseWeight(t *testing.T) {
	table := Table{Proxies: []Proxy{{Name: "a", Weight: 1}, {Name: "b", Weight: 1}, {Name: "c", Weight: 1}}}
	health := map[string]Health{"a": Ready, "b": Ready, "c": Ready}
	for loads, expected := range map[[3]uint8]map[string]int{{96, 99, 95}: {}, {5, 40, 5}: {}, {60, 90, 60}: {"b": 11}, {0, 100, 0}: {"b": minShare}} {
		statuses := map[string]Status{"a": {LoadPercent: loads[0]}, "b": {LoadPercent: loads[1]}, "c": {LoadPercent: loads[2]}}
		if shares := table.ComputeShares(health, statuses); !maps.Equal(shares, expected) {
			t.Errorf("loads %v give the shares %v, expected %v", loads, shares, expected)
		}
	}
	const ms = time.Millisecond
	for latencies, expected := range map[[3]time.Duration]map[string]int{
		{ms / 2, ms, ms / 2}: {}, {40 * ms, 42 * ms, 44 * ms}: {}, {0, 9 * ms, 0}: {}, {4 * ms, 6 * ms, 4 * ms}: {"b": 8}, {4 * ms, 40 * ms, 4 * ms}: {"b": minShare},
	} {
		statuses := map[string]Status{"a": {LogLatency: latencies[0]}, "b": {LogLatency: latencies[1]}, "c": {LogLatency: latencies[2]}}
		if shares := table.ComputeShares(health, statuses); !maps.Equal(shares, expected) {
			t.Errorf("latencies %v give the shares %v, expected %v", latencies, shares, expected)
		}
	}
}

func TestPausedProxyIsEvictedEarlyOnlyIfItsSessionsCanMove(t *testing.T) {
	for isSecondPaused, expected := range map[bool]Health{false: Dead, true: Silent} {
		c := newDetectorCluster(10)
		c.hasStandbys = true
		c.runFor(2 * time.Second)
		c.fault, c.isSecondPaused = faultPause, isSecondPaused
		c.runFor(4 * time.Second)
		c.requireHealth(t, Silent)
		c.runFor(2 * time.Second)
		c.requireHealth(t, expected)
		c.isSecondPaused = false
		c.runFor(2 * time.Second)
		c.requireHealth(t, Dead)
	}
}
