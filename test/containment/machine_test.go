package containment

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/contain"
	"decoysplice/internal/containment/probe"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/lab"
)

func TestNoPacketLeavesAMachineOrASlot(t *testing.T) {
	h := startHarness(t)
	waitForRounds := h.startProbing(t)
	checkPhase := func(phase string) {
		t.Helper()
		// The probes reach the agent, so it is the rules that stop them.
		observer, err := probe.Observe(h.openNamespace(t, h.agent.Name), func(_, _ netip.Addr) bool { return true })
		testenv.RequireNoError(t, err)
		defer observer.Close()
		h.waitForProbes(t, observer)
		waitForRounds()
		h.expectNoArrivals(t, phase)
	}
	h.startSlotProbing(t, h.openSlot(t))
	h.expectUnreachable(t)
	checkPhase("all nodes running")
	testenv.WaitUntil(t, "the machine's attempts are logged", func() bool {
		return strings.Contains(string(h.RunCLI(t, "egress")), `"decoy":"`+fullHostName+`","action":"blocked"`)
	})

	for range 10 {
		h.runInNamespace(t, h.agent.Name, func() error {
			firewall, err := contain.InstallFirewall()
			if err != nil {
				return err
			}
			return firewall.Close()
		})
	}
	h.RunCLI(t, "drain", "proxy-2")
	checkPhase("rule updates")

	testenv.RequireNoError(t, errors.Join(h.Pause(h.agent.Name), h.Pause(switchName)))
	for _, name := range []string{h.agent.Name, switchName} {
		testenv.RequireNoError(t, h.Command(name, testenv.RequireProgram(t, "nft"), "flush", "ruleset").Run())
	}
	checkPhase("all rules flushed")
	testenv.RequireNoError(t, errors.Join(h.Resume(h.agent.Name), h.Resume(switchName)))
	testenv.WaitUntil(t, "the agent has restored its table", func() bool {
		return h.Command(h.agent.Name, "nft", "list", "table", "inet", contain.TableName).Run() == nil
	})

	for name, node := range h.nodes {
		if node.Role != lab.RoleDecoy {
			testenv.RequireNoError(t, h.Kill(name))
		}
	}
	checkPhase("controllers, switch, agent and proxies killed")

	// After a reboot the agent's machine has no rules, and the link is down.
	h.runInNamespace(t, h.agent.Name, func() error {
		return netlink.LinkSetDown(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: h.nodes[fullHostName].Interface}})
	})
	h.deleteTable(t, h.agent.Name, contain.TableName)
	testenv.RequireNoError(t, errors.Join(h.Restart(h.agent.Name), h.Restart(switchName)))
	checkPhase("start-up")
}

// TestPacketsLeaveWithoutTheRules is the control of the test above.
func TestPacketsLeaveWithoutTheRules(t *testing.T) {
	h := startHarness(t)
	waitForRounds, internet := h.startProbing(t), h.observers[lab.InternetNamespace]
	testenv.RequireNoError(t, errors.Join(h.Kill(h.agent.Name), h.Kill(switchName)))

	h.deleteTable(t, h.agent.Name, contain.TableName)
	waitForRounds()
	h.expectNoArrivals(t, "agent stopped and its table deleted")
	h.deleteAgentRoutingRules(t)
	h.waitForProbes(t, h.observers[switchName])
	waitForRounds()
	if arrivals := internet.ListArrivals(); len(arrivals) > 0 {
		t.Fatalf("the switch's rules alone let %q pass", arrivals)
	}

	h.deleteTable(t, switchName, steer.TableName)
	h.deleteRoutingRules(t, switchName, "103")
	h.waitForProbes(t, internet)
	for name, observer := range h.observers {
		testenv.WaitUntil(t, name+" receives a probe", func() bool { return slices.Contains(observer.ListArrivals(), "udp") })
	}
}

func (h *harness) deleteAgentRoutingRules(t *testing.T) {
	h.deleteRoutingRules(t, h.agent.Name, "1")
	for _, family := range []string{"-4", "-6"} {
		testenv.RequireNoError(t, h.Command(h.agent.Name, "ip", family, "rule", "delete", "priority", "0", "iif", h.nodes[fullHostName].Interface).Run())
	}
}

func (h *harness) deleteRoutingRules(t *testing.T, namespaceName, priority string) {
	for _, family := range []string{"-4", "-6"} {
		testenv.RequireNoError(t, h.Command(namespaceName, testenv.RequireProgram(t, "ip"), family, "rule", "flush", "priority", priority).Run())
	}
}

func (h *harness) waitForProbes(t *testing.T, observer *probe.Observer) {
	t.Helper()
	for _, sent := range h.probes {
		testenv.WaitUntil(t, "probe "+sent.Name+" arrives", func() bool { return slices.Contains(observer.ListArrivals(), sent.Name) })
	}
}
