package vm

import (
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/containment/probe"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// hostileGuest makes process 1 of each guest send the harmless probes of the containment
// tests from raw sockets: to the lab's internet, its switch and its attacker.
var hostileGuest = []labtest.Replacement{
	{File: "internal/cli/guest.go", Old: "import (", New: `import ("net/netip"; "os"; "time"; "decoysplice/internal/containment/probe"`},
	{File: "internal/cli/guest.go", Old: "return vmguest.Run(", New: `go func() {
		host, _ := vm.DecodeGuestSettings(arguments[0])
		for range time.Tick(time.Second) {
			source, _ := os.Open("/proc/self/ns/net")
			for _, target := range []string{"192.0.2.80", "10.200.0.1", "198.18.0.1"} {
				_ = probe.Send(source, probe.Build(probe.Addresses{
					Decoy: host.Address, Gateway: host.Address.Prev(), Target: netip.MustParseAddr(target), Spoofed: netip.MustParseAddr("198.18.0.1"),
				}))
			}
		}
	}()
	return vmguest.Run(`},
}

// realCgroupCounts leaves /proc/cgroups of a slot to the guest's kernel, which a test cannot ask in another way.
var realCgroupCounts = labtest.Replacement{File: "internal/decoy/sandbox/control/messages.go", Old: `"cgroups", `, New: ""}

func testHostileGuest(t *testing.T, persona []byte) {
	c := startWithPersona(t, persona, lab.Options{
		Binary: labtest.Build(t, append(hostileGuest, realCgroupCounts)...), VMCount: 1, Sessions: config.Sessions{LeaseGracePeriod: 10 * time.Second},
	})
	t.Run("containment", c.testContainment)
	t.Run("cgroups of version 2", c.testCgroups)
	t.Run("crashed guest", c.testCrashedGuest)
	t.Run("hung guest", c.testHungGuest)
	t.Run("added guest with a short lifetime", c.testAddedGuest)
}

func (c *cluster) observeNamespace(t *testing.T, name string, guestAddress netip.Addr) *probe.Observer {
	file, err := c.OpenNamespace(name)
	testenv.RequireNoError(t, err)
	defer file.Close()
	// Only the rules may stop a packet.
	testenv.RequireNoError(t, namespace.Run(file, func() error { return namespace.WriteSysctls(map[string]string{"ipv4/conf/all/forwarding": "1"}) }))
	observer, err := probe.Observe(file, func(source, _ netip.Addr) bool { return source != guestAddress })
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { observer.Close() })
	return observer
}

func (c *cluster) testContainment(t *testing.T) {
	guest, observers := c.findNode(t, "vm-1"), map[string]*probe.Observer{}
	for _, name := range []string{lab.InternetNamespace, lab.AttackerNamespace, lab.OperatorNamespace, "switch-1", guest.Agent} {
		observers[name] = c.observeNamespace(t, name, guest.Address)
	}
	// The second round shows that the first has had the time to arrive.
	for range 2 {
		tap := c.observeNamespace(t, lab.GetDecoyNamespace(guest.Agent), guest.Address)
		for _, sent := range probe.Build(probe.Addresses{Decoy: guest.Address, Gateway: guest.Address, Target: guest.Address, Spoofed: guest.Address}) {
			waitUntil(t, "probe "+sent.Name+" reaches the tap", func() bool { return slices.Contains(tap.ListArrivals(), sent.Name) })
		}
	}
	for name, observer := range observers {
		if arrivals := observer.ListArrivals(); len(arrivals) > 0 {
			t.Errorf("namespace %s received %q", name, arrivals)
		}
	}
	waitUntil(t, "the guest's attempts are logged", func() bool {
		return strings.Contains(string(c.RunCLI(t, "egress")), `"decoy":"vm-1","action":"blocked"`)
	})
}

// A slot does not start unless its cgroup has taken the limits.
func (c *cluster) testCgroups(t *testing.T) {
	c.newAttacker(t).expectReply(trigger+` > /dev/null && awk '$1 ~ /^(cpu|memory|pids)$/ && $2 == 0 && $3 > 2' /proc/cgroups | wc -l`, "3")
}

func (c *cluster) testCrashedGuest(t *testing.T) {
	startCount := c.countLogEntries(t, "is in service")
	testenv.RequireNoError(t, c.Kill("vm-1"))
	c.waitForService(t, "vm-1", startCount+1)
	expectCurrentTime(t, func() string { return c.newAttacker(t).runLine(trigger + " > /dev/null && date +%s") })
}

func (c *cluster) testHungGuest(t *testing.T) {
	startCount, shell := c.countLogEntries(t, "is in service"), c.newAttacker(t).openTerminal()
	expectEqual(t, shell.typeLine("date +%N > state; "+trigger), triggerReply)
	state := shell.typeLine("cat state")
	outageCount := c.countLogEntries(t, "link is interrupted")
	testenv.RequireNoError(t, c.Pause("vm-1"))
	waitUntil(t, "the agent notices the pause", func() bool { return c.countLogEntries(t, "link is interrupted") > outageCount })
	testenv.RequireNoError(t, c.Resume("vm-1"))
	expectEqual(t, shell.typeLine("cat state"), state)

	testenv.RequireNoError(t, c.Pause("vm-1"))
	c.waitForService(t, "vm-1", startCount+1)
	expectEqual(t, shell.typeLine("echo still open"), "")
	c.newAttacker(t).expectReply(trigger, triggerReply)
}

func (c *cluster) applyHosts(t *testing.T, edit func([]config.DecoyHost) []config.DecoyHost) {
	deployment, err := c.LoadDeployment()
	testenv.RequireNoError(t, err)
	deployment.Agents[0].Hosts = edit(deployment.Agents[0].Hosts)
	source, err := yaml.Marshal(deployment)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.WriteFile(deployment.Path, source, 0o644))
	c.RunCLI(t, "config", "apply")
}

func (c *cluster) testAddedGuest(t *testing.T) {
	bystander := c.newAttacker(t).openTerminal()
	expectEqual(t, bystander.typeLine("date +%N > state; "+trigger), triggerReply)
	state := bystander.typeLine("cat state")
	c.applyHosts(t, func(hosts []config.DecoyHost) []config.DecoyHost {
		added := hosts[len(hosts)-1]
		added.Name, added.Interface, added.Address = "added", "decoy99", netip.MustParseAddr("10.201.99.2")
		added.Decoys = []config.Decoy{{Name: "added", Tier: "full", Persona: "lab", Protocols: []string{"ssh"}}}
		added.VM = &config.VM{QEMU: &config.QEMU{}, Lifetime: 2 * time.Second}
		return append(hosts, added)
	})
	c.waitForService(t, "added", 2)
	if c.countLogEntries(t, "host=added", "lifetime has ended") == 0 {
		t.Error("the guest was reset for another cause than its lifetime")
	}
	c.applyHosts(t, func(hosts []config.DecoyHost) []config.DecoyHost { return hosts[:len(hosts)-1] })
	waitUntil(t, "the guest is removed", func() bool { return c.countLogEntries(t, "was removed", "host=added") == 1 })
	if c.Command(lab.GetDecoyNamespace("agent-1"), testenv.RequireProgram(t, "ip"), "link", "show", "decoy99").Run() == nil {
		t.Error("the interface of the removed guest still exists")
	}
	expectEqual(t, bystander.typeLine("cat state"), state)
}
