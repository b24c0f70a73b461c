package pool

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

func TestCheapSubsetOfACellSurvivesTheLossOfOneMachine(t *testing.T) {
	for _, test := range []struct {
		localMachines []string
		isConfined    bool
	}{{nil, false}, {[]string{"a"}, false}, {[]string{"a", "a"}, false}, {[]string{"a", "b"}, true}} {
		hosts := []config.DecoyHost{{Decoys: []config.Decoy{{Tier: protocol.Cheap, Persona: "web"}}}}
		inventory := []config.Agent{{Node: config.Node{Name: "remote", Machine: "z", Cell: "cell-2"}, Hosts: hosts}}
		for index, machine := range test.localMachines {
			inventory = append(inventory, config.Agent{Node: config.Node{Name: fmt.Sprint("local-", index), Machine: machine, Cell: "cell-1"}, Hosts: hosts})
		}
		selected := selectSubsets(inventory, "a", Position{Count: 6, Cell: "cell-1", CountInCell: 3})[class{tier: protocol.Cheap, persona: "web"}]
		if _, hasRemote := selected["remote"]; hasRemote == test.isConfined {
			t.Errorf("%+v: the subset is %q", test, slices.Sorted(maps.Keys(selected)))
		}
	}
}
