package full

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
)

func TestClaimRestoresTheTimeSliceOfRunningPrograms(t *testing.T) {
	own, err := unix.SchedGetAttr(0, 0)
	testenv.RequireNoError(t, err)
	testenv.Require(t, own.Runtime != 0, "the test needs Linux 6.12")
	slot, client := openFollower(t, startMachine(t, Options{}), newBinding("ssh", "admin"))
	client.expectOutput("cat /proc/self/timerslack_ns", "50000\n")
	client.startTerminal()
	const command = "grep se.slice /proc/self/sched"
	expectMatch(t, client.typeLine(command), ` 100000000\r`)
	testenv.RequireNoError(t, slot.Claim())
	expectMatch(t, client.typeLine(command), fmt.Sprintf(` %d\r`, own.Runtime))
	expectMatch(t, client.runCommand(command), fmt.Sprintf(` %d\n`, own.Runtime))
}

func TestBusySlotLosesPriorityUntilItIsIdle(t *testing.T) {
	requireHostRoot(t)
	client := logIn(t, startMachine(t, Options{Limits: Limits{CPUPercent: 1}}), "root")
	client.runCommand("setsid yes &>/dev/null &")
	hasPolicy := func(policy string) func() bool {
		return func() bool { return strings.Contains(client.runCommand("sleep 1; chrt -p $(pgrep yes)"), policy) }
	}
	testenv.WaitUntil(t, "the busy process is demoted", hasPolicy("SCHED_IDLE"))
	expectMatch(t, client.runCommand("chrt -p $$; kill -STOP $(pgrep yes)"), "SCHED_OTHER")
	testenv.WaitUntil(t, "the stopped process is restored", hasPolicy("SCHED_OTHER"))
}

func TestReplayCanUseEveryCPU(t *testing.T) {
	const command = "grep Cpus_allowed_list /proc/self/status; nproc"
	machine := startMachine(t, Options{})
	_, follower := openFollower(t, machine, newBinding("ssh", "root"))
	expected := logIn(t, machine, "root").runCommand(command)
	expectMatch(t, expected, `\n4\n$`)
	follower.expectOutput(command, expected)
}

// On one CPU, each of the busy slots stays within its own limit.
func TestBusySlotsYieldToOthersAndShareBySource(t *testing.T) {
	requireHostRoot(t)
	if runtime.NumCPU() > 1 {
		var cpus unix.CPUSet
		testenv.RequireNoError(t, unix.SchedGetaffinity(0, &cpus))
		cpu := 0
		for !cpus.IsSet(cpu) {
			cpu++
		}
		output, err := exec.Command("taskset", "--cpu-list", fmt.Sprint(cpu), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput()
		if err != nil {
			t.Fatalf("%v:\n%s", err, output)
		}
		return
	}
	machine := startMachine(t, Options{})
	var clients []*shellClient
	for _, source := range []string{"198.51.100.1:1", "198.51.100.2:1", "198.51.100.2:2", "198.51.100.2:3"} {
		binding := newBinding("ssh", "root")
		binding.Source = netip.MustParseAddrPort(source)
		clients = append(clients, openShell(t, acquireSlot(t, machine, binding), binding))
	}
	for _, client := range clients {
		client.runCommand("yes &>/dev/null & echo $! >/tmp/pid")
	}
	for index, nice := range []int{10, 15} {
		testenv.WaitUntil(t, fmt.Sprint("the busy process has nice ", nice), func() bool {
			output := clients[index].runCommand("sleep 0.3; chrt -p $(</tmp/pid); cat /proc/$(</tmp/pid)/autogroup")
			return strings.Contains(output, "SCHED_IDLE") && (strings.Contains(output, fmt.Sprint("nice ", nice)) || strings.Contains(output, "No such file"))
		})
	}
	expectMatch(t, logIn(t, machine, "root").runCommand("chrt -p $$"), "SCHED_OTHER")
}
