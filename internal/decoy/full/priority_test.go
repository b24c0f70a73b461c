package full

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
)

func TestRefilledSlotHasNormalScheduling(t *testing.T) {
	// The PIDs up to 517 belong to the synthetic daemons.
	const script = `
		[[ $(ps -e -o ni=,pid= | awk '$2 > 517 { print $1 }' | sort -u) == "$EXPECTED_NICE" ]]
		[[ ! -e /proc/self/autogroup || $(</proc/self/autogroup) != *'nice '[1-9]* ]]
		[[ $(cat /proc/self/timerslack_ns) == 50000 ]]`
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	testenv.RequireNoError(t, err)
	for _, name := range []string{"ssh", "postgres"} {
		t.Run(name, func(t *testing.T) {
			var options Options
			if name != "ssh" {
				options = newDatabaseOptions(t, name)
			}
			service := startMachine(t, options).services[name].(*sandboxService)
			slotOptions := service.options
			slotOptions.Background = true
			slot, err := service.startSlot(t.Context(), slotOptions)
			testenv.RequireNoError(t, err)
			defer slot.Close()
			testenv.RequireNoError(t, slot.sandbox.Run(t.Context(), sandbox.Command{
				Script: "set -x" + script, User: slotOptions.User, Environment: []string{fmt.Sprint("EXPECTED_NICE=", 20-priority)},
			}, nil))
		})
	}
}

func TestClaimRestoresTheTimeSliceOfRunningPrograms(t *testing.T) {
	own, err := unix.SchedGetAttr(0, 0)
	testenv.RequireNoError(t, err)
	testenv.Require(t, own.Runtime != 0, "the test needs Linux 6.12")
	binding := newBinding("ssh", "admin")
	slot := acquireSlot(t, startMachine(t, Options{}), binding)
	slot.(decoy.PrioritizedSlot).SetSpeculative(true)
	client := openShell(t, slot, binding)
	client.startTerminal()
	const command = "grep se.slice /proc/self/sched"
	expectMatch(t, client.typeLine(command), ` 100000000\r`)
	slot.(decoy.PrioritizedSlot).SetSpeculative(false)
	expectMatch(t, client.typeLine(command), fmt.Sprintf(` %d\r`, own.Runtime))
	expectMatch(t, client.runCommand(command), fmt.Sprintf(` %d\n`, own.Runtime))
}

func TestBusySlotLosesPriorityUntilItIsIdle(t *testing.T) {
	testenv.Require(t, sandbox.HasIDRanges(), "the test needs root")
	client := logIn(t, startMachine(t, Options{Limits: Limits{CPUPercent: 1}}), "root")
	client.runCommand("setsid yes &>/dev/null &")
	hasPolicy := func(policy string) func() bool {
		return func() bool { return strings.Contains(client.runCommand("sleep 1; chrt -p $(pgrep yes)"), policy) }
	}
	testenv.WaitUntil(t, "the busy process is demoted", hasPolicy("SCHED_IDLE"))
	expectMatch(t, client.runCommand("chrt -p $$; kill -STOP $(pgrep yes)"), "SCHED_OTHER")
	testenv.WaitUntil(t, "the stopped process is restored", hasPolicy("SCHED_OTHER"))
}
