package config

import (
	"fmt"
	"strings"
	"testing"

	"decoysplice/internal/cluster/pki"
)

func TestWitnessesAvoidTheMachinesOfOtherOwners(t *testing.T) {
	// Each letter is the machine of a node. The agents are on a and b.
	for _, test := range []struct{ switches, proxies, controllers, expected string }{
		{"cde", "ab", "xyz", "switch-1 switch-2 switch-3"},
		{"cd", "ab", "xyz", "switch-1 switch-2 controller-1"},
		{"cd", "ab", "abc", "switch-1 switch-2 proxy-1"},
		{"c", "ab", "xyz", "switch-1 proxy-1 proxy-2"},
		{"c", "aa", "xyz", "switch-1"},
		{"ab", "ab", "abc", "controller-3 switch-1 switch-2"},
		{"a", "b", "a", "switch-1"},
	} {
		buildNode := func(role pki.Role, index int, machine rune) Node {
			return Node{Name: fmt.Sprint(string(role), "-", index+1), Role: role, Machine: string(machine)}
		}
		d := Deployment{Agents: []Agent{{Node: buildNode(pki.RoleAgent, 0, 'a')}, {Node: buildNode(pki.RoleAgent, 1, 'b')}}}
		for index, machine := range test.switches {
			d.Switches = append(d.Switches, Switch{Node: buildNode(pki.RoleSwitch, index, machine)})
		}
		for index, machine := range test.proxies {
			d.Proxies = append(d.Proxies, Proxy{Node: buildNode(pki.RoleProxy, index, machine)})
		}
		for index, machine := range test.controllers {
			d.Controllers = append(d.Controllers, Controller{Node: buildNode(pki.RoleController, index, machine)})
		}
		if actual := strings.Join(d.ListVisitOwners().ListWitnesses(), " "); actual != test.expected {
			t.Errorf("the witnesses of %+v are %q", test, actual)
		}
	}
}
