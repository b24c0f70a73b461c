package control

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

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
