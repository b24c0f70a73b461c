package console

import (
	"fmt"
	"testing"
	"time"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/protocol"
)

func TestShortOutageStaysVisibleInALongInterval(t *testing.T) {
	var m healthMonitor
	for _, state := range []string{NodeUp, NodeDown, NodeUp} {
		m.addSample([]Node{{State: state}}, nil)
	}
	now := time.Now().Unix()
	intervals := []index.Interval{{Time: now - 5400, Values: map[string]float64{}}, {Time: now - 1800, Values: map[string]float64{}}}
	m.addToStatistics(index.Statistics{IntervalSeconds: 3600, Intervals: intervals})
	if values := intervals[1].Values; values["nodes_down"] != 1 || values["nodes_up"] != 0 || len(intervals[0].Values) > 0 {
		t.Errorf("the intervals are %v, expected the outage in the second only", intervals)
	}
}

func TestServiceStateFollowsTheMissingRole(t *testing.T) {
	for failedName, expected := range map[string]string{
		"":        "up: Attackers are being served []",
		"capture": "degraded: Attackers are being served, but not all nodes are healthy []",
		"full":    "degraded: Attackers are being served, but handoffs fail [No full machine serves ssh of persona web.]",
		"smtp":    "down: Some attackers are not being served [No cheap decoy serves smtp of persona web.]",
		"proxy":   "down: Attackers are not being served [No proxy is ready.]",
		"switch":  "down: Attackers are not being served [No switch is ready.]",
	} {
		nodes := []Node{
			{Name: "switch", Role: "switch"}, {Name: "proxy", Role: "proxy"}, {Name: "capture", Role: "capture"},
			{Name: "ssh", Pools: []Pool{{protocol.Cheap, "web", "ssh"}}}, {Name: "smtp", Pools: []Pool{{protocol.Cheap, "web", "smtp"}}},
			{Name: "full", Pools: []Pool{{protocol.Full, "web", "ssh"}}},
		}
		for nodeIndex, node := range nodes {
			nodes[nodeIndex].State = map[bool]string{false: NodeUp, true: NodeUnready}[node.Name == failedName]
		}
		result := assessService(nodes)
		if actual := fmt.Sprintf("%s: %s %v", result.State, result.Headline, result.Causes); actual != expected {
			t.Errorf("without %q the service is %q, expected %q", failedName, actual, expected)
		}
	}
}

func TestDeadSwitchProcessIsNoCertainOutage(t *testing.T) {
	nodes := []Node{{Role: "switch", State: NodeDown}, {Role: "proxy", State: NodeUnready}, {State: NodeUp, Pools: []Pool{{protocol.Cheap, "web", "ssh"}}}}
	if actual, expected := assessService(nodes).Headline, "Attackers may not be served"; actual != expected {
		t.Errorf("the headline is %q, expected %q", actual, expected)
	}
}
