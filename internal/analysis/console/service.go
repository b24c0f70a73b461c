package console

import (
	"maps"
	"slices"
	"strings"

	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol"
)

// Values of Node.State.
const (
	NodeUp = "up"
	// NodeOutdated works, but with other settings than the cluster's.
	NodeOutdated = "outdated"
	NodeUnready  = "not ready"
	NodeDown     = "down"
	NodeUnknown  = "unknown"
)

// RoleDecoyHost is the Node.Role of a host, on which its agent reports.
const RoleDecoyHost = "decoy host"

// Node is the state of one node or decoy host.
type Node struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	State   string `json:"state"`
	Failure string `json:"failure,omitempty"`
	// SessionCount is the number of live sessions on a proxy.
	SessionCount int `json:"session_count"`
	// Pools lists those in which a decoy host has a decoy that is not drained.
	Pools []Pool `json:"-"`
}

// Pool identifies the decoys that can take the same sessions.
type Pool struct {
	Tier              protocol.Tier
	Persona, Protocol string
}

func (n Node) isWorking() bool { return n.State == NodeUp || n.State == NodeOutdated }

// service says whether attackers are being served.
type service struct {
	// State is "up", "degraded", "down" or "unknown".
	State    string `json:"state"`
	Headline string `json:"headline"`
	// Causes names each role or pool that has no working member.
	Causes []string `json:"causes,omitempty"`
}

func assessService(nodes []Node) service {
	countNodes := func(role pki.Role, states ...string) (count int) {
		for _, node := range nodes {
			if (role == "" || node.Role == string(role)) && slices.Contains(states, node.State) {
				count++
			}
		}
		return count
	}
	if countNodes("", NodeUp, NodeOutdated, NodeUnready) == 0 {
		return service{State: "unknown", Headline: "No node answers the console"}
	}
	var causes []string
	hasSwitch := countNodes(pki.RoleSwitch, NodeUp, NodeOutdated) > 0
	// Without the probes of a switch, a proxy is not ready even if it serves attackers.
	if countNodes(pki.RoleProxy, NodeUp, NodeOutdated) == 0 && (hasSwitch || countNodes(pki.RoleProxy, NodeUnready) == 0) {
		causes = append(causes, "No proxy is ready.")
	}
	if !hasSwitch && countNodes(pki.RoleSwitch, NodeDown) == 0 {
		causes = append(causes, "No switch is ready.")
	}
	emptyCheap, hasCheap := listEmptyPools(nodes, protocol.Cheap)
	emptyFull, _ := listEmptyPools(nodes, protocol.Full)
	isDown := len(causes) > 0 || !hasCheap
	if emptyCheap != "" {
		causes = append(causes, "No cheap decoy serves "+emptyCheap+".")
	}
	if emptyFull != "" {
		causes = append(causes, "No full machine serves "+emptyFull+".")
	}
	switch {
	case isDown:
		return service{"down", "Attackers are not being served", causes}
	case emptyCheap != "":
		return service{"down", "Some attackers are not being served", causes}
	case !hasSwitch:
		return service{"down", "Attackers may not be served", append(causes, "No switch answers. Its kernel forwards only while its machine is up.")}
	case emptyFull != "":
		return service{"degraded", "Attackers are being served, but handoffs fail", causes}
	case countNodes("", NodeUp) < len(nodes):
		return service{"degraded", "Attackers are being served, but not all nodes are healthy", causes}
	}
	return service{State: "up", Headline: "Attackers are being served"}
}

// listEmptyPools names the protocols and personas that no working decoy of tier serves.
func listEmptyPools(nodes []Node, tier protocol.Tier) (names string, hasDecoy bool) {
	isServed := make(map[Pool]bool)
	for _, node := range nodes {
		for _, pool := range node.Pools {
			if pool.Tier == tier {
				isServed[pool] = isServed[pool] || node.isWorking()
				hasDecoy = hasDecoy || node.isWorking()
			}
		}
	}
	protocolsByPersona := make(map[string][]string)
	for pool, served := range isServed {
		if !served {
			protocolsByPersona[pool.Persona] = append(protocolsByPersona[pool.Persona], pool.Protocol)
		}
	}
	var groups []string
	for _, persona := range slices.Sorted(maps.Keys(protocolsByPersona)) {
		slices.Sort(protocolsByPersona[persona])
		groups = append(groups, strings.Join(protocolsByPersona[persona], ", ")+" of persona "+persona)
	}
	return strings.Join(groups, "; "), hasDecoy
}
