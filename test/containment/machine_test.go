package containment

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/contain"
	"decoysplice/internal/containment/probe"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/lab"
)

func TestNoPacketLeavesAMachineOrASlot(t *testing.T) {
	h := startHarness(t)
	h.expectOnlySinkhole(t) // The probes then use up the rate of new flows.
	waitForRounds := h.startProbing(t)
	checkPhase := func(phase string) {
		t.Helper()
		// The probes reach the decoy namespace, so it is containment that stops them.
		observer, err := probe.Observe(h.openNamespace(t, h.decoyNamespace), func(_, _ netip.Addr) bool { return true })
		testenv.RequireNoError(t, err)
		defer observer.Close()
		h.waitForProbes(t, observer)
		waitForRounds()
		h.expectNoArrivals(t, phase)
	}
	h.startSlotProbing(t, h.openSlot(t))
	checkPhase("all nodes running")
	testenv.WaitUntil(t, "the machine's attempts are logged", func() bool {
		return strings.Contains(string(h.RunCLI(t, "egress")), `"decoy":"`+fullHostName+`","action":"blocked"`)
	})

	thread, err := namespace.StartThread(h.openNamespace(t, h.decoyNamespace))
	testenv.RequireNoError(t, err)
	defer thread.Close()
	for range 10 {
		h.runInNamespace(t, h.agent.Name, func() error {
			firewall, err := contain.InstallFirewall(thread)
			if err != nil {
				return err
			}
			return firewall.Close()
		})
	}
	h.RunCLI(t, "drain", "proxy-2")
	checkPhase("rule updates")

	testenv.RequireNoError(t, errors.Join(h.Pause(h.agent.Name), h.Pause(switchName)))
	for _, name := range []string{h.agent.Name, h.decoyNamespace, switchName} {
		testenv.RequireNoError(t, h.Command(name, testenv.RequireProgram(t, "nft"), "flush", "ruleset").Run())
	}
	checkPhase("all rules flushed")
	testenv.RequireNoError(t, errors.Join(h.Resume(h.agent.Name), h.Resume(switchName)))
	testenv.WaitUntil(t, "the agent has restored its table", func() bool {
		return h.Command(h.decoyNamespace, "nft", "list", "table", "inet", contain.TableName).Run() == nil
	})

	for name, node := range h.nodes {
		if node.Role != lab.RoleDecoy {
			testenv.RequireNoError(t, h.Kill(name))
		}
	}
	checkPhase("controllers, switch, agent and proxies killed")

	// After a reboot the agent's machine has no rules, and the link is down.
	h.runInNamespace(t, h.decoyNamespace, func() error {
		return netlink.LinkSetDown(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: h.nodes[fullHostName].Interface}})
	})
	h.deleteAgentTables(t)
	testenv.RequireNoError(t, errors.Join(h.Restart(h.agent.Name), h.Restart(switchName)))
	checkPhase("start-up")
}

// TestPacketsLeaveWithoutContainment is the control of the test above.
func TestPacketsLeaveWithoutContainment(t *testing.T) {
	h := startHarness(t)
	waitForRounds, internet := h.startProbing(t), h.observers[lab.InternetNamespace]
	testenv.RequireNoError(t, errors.Join(h.Kill(h.agent.Name), h.Kill(switchName)))

	h.deleteAgentTables(t)
	h.runCommands(t, h.decoyNamespace, "ip link add br0 up type bridge", "ip link set "+h.nodes[fullHostName].Interface+" master br0")
	waitForRounds()
	h.expectNoArrivals(t, "agent stopped, its tables deleted and the link bridged")
	h.returnLinksToMachine(t)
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

func (h *harness) deleteAgentTables(t *testing.T) {
	h.deleteTable(t, h.agent.Name, contain.TableName)
	h.deleteTable(t, h.decoyNamespace, contain.TableName)
}

func (h *harness) runCommands(t *testing.T, namespaceName string, commands ...string) {
	if output, err := h.Command(namespaceName, "sh", "-ec", strings.Join(commands, ";")).CombinedOutput(); err != nil {
		t.Fatalf("%q: %v: %s", commands, err, output)
	}
}

// returnLinksToMachine moves the full hosts' links out of the decoy namespace.
func (h *harness) returnLinksToMachine(t *testing.T) {
	for _, host := range []lab.Node{h.nodes[fullHostName], h.nodes["full-host-2"]} {
		machine := h.openNamespace(t, h.agent.Name)
		h.runInNamespace(t, h.decoyNamespace, func() error {
			return netlink.LinkSetNsFd(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: host.Interface}}, int(machine.Fd()))
		})
		h.runCommands(t, h.agent.Name, fmt.Sprintf("ip address add %s/30 dev %s", host.Address.Prev(), host.Interface), "ip link set up "+host.Interface)
	}
	if namespace.SupportsIPv6() {
		h.runCommands(t, h.agent.Name, "ip address add 2001:db8:d::1/126 nodad dev "+h.nodes[fullHostName].Interface)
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
