package control

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

func TestDrainOfACellCoversTheDecoysOfItsAgents(t *testing.T) {
	s := newCellSettings("aaabbb")
	addDecoy := func(inventory []byte, agentName, decoyName string) []byte {
		hosts := ", hosts: [{name: h" + decoyName + ", interface: decoy0, address: 10.1.0.2, port: 1, decoys: [{name: " + decoyName + ", tier: full, persona: p}]}],"
		return bytes.Replace(inventory, []byte(agentName+","), []byte(agentName+hosts), 1)
	}
	testenv.RequireNoError(t, s.applyChange(Change{Inventory: addDecoy(addDecoy(buildInventory("aaabbb"), "agents-1", "kept"), "agents-4", "leaving")}))
	for index, step := range []struct {
		drain    map[string]bool
		expected []string
	}{
		{map[string]bool{"b": true}, []string{"b", "leaving"}}, {map[string]bool{"leaving": false}, []string{"b"}},
		{map[string]bool{"b": true}, []string{"b", "leaving"}}, {map[string]bool{"b": false}, nil},
	} {
		if err := s.applyChange(Change{Drain: step.drain}); err != nil || !slices.Equal(s.Drained, step.expected) {
			t.Fatalf("step %d drains %q (error %v), expected %q", index, s.Drained, err, step.expected)
		}
	}
}

func TestDrainOfAnAgentIsIndependentOfItsDecoys(t *testing.T) {
	state := buildState(t, 1)
	extended := bytes.Replace(config.ExampleFile, []byte("- {name: cheap-1,"), []byte("- {name: added, tier: cheap, persona: debian}\n          - {name: cheap-1,"), 1)
	setDrain := func(name string, isDrained bool) Change { return Change{Drain: map[string]bool{name: isDrained}} }
	for index, step := range []struct {
		change   Change
		expected []string
	}{
		{setDrain("cheap-1", true), []string{"cheap-1"}},
		{setDrain("agent-1", true), []string{"cheap-1"}},
		{Change{Inventory: extended}, []string{"added", "cheap-1"}},
		{setDrain("agent-1", false), []string{"cheap-1"}},
		{setDrain("agent-1", true), []string{"added", "cheap-1"}},
		{setDrain("cheap-1", false), []string{"added"}},
		{Change{}, []string{"added"}},
		{setDrain("agent-1", false), nil},
		// An earlier release stored an agent's drain in this form.
		{setDrain("added", true), []string{"added"}},
		{setDrain("cheap-1", true), []string{"added", "cheap-1"}},
		{setDrain("agent-1", false), nil},
	} {
		var err error
		state.Settings, err = step.change.BuildSettings(state.Settings, state.Deployment, time.Now())
		testenv.RequireNoError(t, err)
		state.Deployment, err = state.ParseInventory("d.yaml")
		if err != nil || !slices.Equal(state.Drained, step.expected) {
			t.Fatalf("step %d drains %q (error %v), expected %q", index, state.Drained, err, step.expected)
		}
	}
}
