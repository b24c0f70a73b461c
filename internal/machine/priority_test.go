package machine

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/sandbox"
	"decoysplice/internal/testenv"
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
