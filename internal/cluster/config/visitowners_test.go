package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/cluster/pki"
)

// layout has a letter for the machine of each node.
type layout struct{ agents, switches, proxies, controllers string }

func (l layout) buildDeployment() *Deployment {
	buildNode := func(role pki.Role, index int, machine rune) Node {
		return Node{Name: fmt.Sprint(string(role), "-", index+1), Role: role, Machine: string(machine)}
	}
	d := &Deployment{}
	for index, machine := range l.agents {
		d.Agents = append(d.Agents, Agent{Node: buildNode(pki.RoleAgent, index, machine)})
	}
	for index, machine := range l.switches {
		d.Switches = append(d.Switches, Switch{Node: buildNode(pki.RoleSwitch, index, machine)})
	}
	for index, machine := range l.proxies {
		d.Proxies = append(d.Proxies, Proxy{Node: buildNode(pki.RoleProxy, index, machine)})
	}
	for index, machine := range l.controllers {
		d.Controllers = append(d.Controllers, Controller{Node: buildNode(pki.RoleController, index, machine)})
	}
	return d
}

func TestWitnessesAvoidTheMachinesOfOtherOwners(t *testing.T) {
	const same = "same"
	for _, test := range []struct {
		layout
		expected, expectedEarlier string
	}{
		{layout{"ab", "cde", "ab", "xyz"}, "switch-1 switch-2 switch-3", same},
		{layout{"ab", "cd", "ab", "xyz"}, "switch-1 switch-2 controller-1", same},
		{layout{"ab", "cd", "ab", "abc"}, "switch-1 switch-2 proxy-1", same},
		{layout{"ab", "c", "ab", "xyz"}, "switch-1 proxy-1 proxy-2", same},
		{layout{"ab", "c", "aa", "xyz"}, "switch-1", same},
		{layout{"ab", "ab", "ab", "abc"}, "controller-3 switch-1 switch-2", same},
		{layout{"ab", "a", "b", "a"}, "switch-1 proxy-1", "switch-1"},
		{layout{"aab", "c", "ab", "xyz"}, "switch-1 proxy-1 proxy-2", ""},
		{layout{"aabc", "d", "ab", "xyz"}, "", same},
		{layout{"a", "c", "ab", "xyz"}, "switch-1 proxy-2", ""},
		{layout{"a", "c", "a", "xyz"}, "switch-1 controller-1", ""},
		{layout{"a", "a", "a", "xyz"}, "controller-1 switch-1", ""},
		{layout{"aa", "a", "a", "a"}, "switch-1 proxy-1", "switch-1"},
	} {
		d := test.buildDeployment()
		for _, expected := range []string{test.expected, strings.Replace(test.expectedEarlier, same, test.expected, 1)} {
			if actual := strings.Join(d.ListVisitOwners().ListWitnesses(), " "); actual != expected {
				t.Errorf("the witnesses of %+v are %q, expected %q (UsesEarlierOwnerRule is %t)", test.layout, actual, expected, d.UsesEarlierOwnerRule)
			}
			d.UsesEarlierOwnerRule = true
		}
	}
}

func TestNoMachineIsAMajorityOfAVisitsOwners(t *testing.T) {
	choices := []string{"a", "b", "c", "aa", "ab", "bc", "aab", "abc", "aabb", "bcd"}
	for index := range 10_000 {
		l := layout{choices[index%10], choices[index/10%10], choices[index/100%10], choices[index/1000]}
		d := l.buildDeployment()
		group, ownerCounts, controllerCount := d.ListVisitOwners(), map[string]int{}, 0
		for _, agent := range d.Agents {
			ownerCounts[agent.Machine] = 1
		}
		for _, name := range group.ListWitnesses() {
			node, _ := d.FindNode(name)
			if ownerCounts[node.Machine]++; node.Role == pki.RoleController {
				controllerCount++
			}
		}
		quorumSize := group.CountVisitOwners()/2 + 1
		if quorumSize < 2 || group.CountVisitOwners()-controllerCount < quorumSize {
			t.Fatalf("%+v has the owners %+v, which are one node or need a controller", l, group)
		}
		hasSeveralMachines := strings.Trim(l.agents+l.switches+l.proxies, l.agents[:1]) != ""
		for machine, count := range ownerCounts {
			if count >= quorumSize && hasSeveralMachines {
				t.Fatalf("%+v has the owners %+v, of which the machine %s is a majority", l, group, machine)
			}
		}
	}
}

func TestEachGroupOfSharedAgentsHasThreeMachines(t *testing.T) {
	for agents, expectedCount := range map[string]int{"aabbcc": 1, "aabbccddeeff": 2, "abcabcdef": 2} {
		d := layout{agents, "x", "yz", "x"}.buildDeployment()
		d.Proxies[0].Cell, d.Proxies[1].Cell = "first", "second"
		for index := range d.Agents {
			d.Agents[index].Cell = SharedCell
		}
		groups := d.ListVisitOwners().Groups
		if len(groups) != expectedCount || slices.ContainsFunc(groups, func(group VisitOwners) bool { return group.CountVisitOwners() != VisitAgentCount }) {
			t.Errorf("agents on %s have the groups %+v, expected %d with three owners for each visit", agents, groups, expectedCount)
		}
	}
}
