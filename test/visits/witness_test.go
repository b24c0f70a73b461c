package visits

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestVisitsOfTwoAgentsSurviveTheLossOfAnyTwoOwners(t *testing.T) {
	t.Parallel()
	// The owners are the agents, the switches and controller-1. The only full machine is on agent-2.
	c := startCluster(t, lab.Options{SwitchCount: 2, FullCount: 1, CheapCounts: map[string]int{"ssh": 6}})
	v := c.newVisitor(t, "ssh")
	const secondUplink = "10.202.0.10"
	testenv.RequireNoError(t, c.Command("internet", "ip", "route", "replace", "100.64.0.0/16", "via", secondUplink).Run())
	shell := v.openClient()
	shell.expectLine("echo first >> /tmp/f; echo written", "written")
	testenv.RequireNoError(t, c.Kill("switch-1"))
	testenv.RequireNoError(t, c.Kill("agent-1"))
	v.withSource(1).expectOnce("echo content > /tmp/f; cat /tmp/f", "content")
	shell.expectLine("echo second >> /tmp/f; echo written", "written")
	v.expectOnce("cat /tmp/f", "first\nsecond")
}
