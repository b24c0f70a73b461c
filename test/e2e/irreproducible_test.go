package e2e

import (
	"os"
	"strings"
	"testing"

	"decoysplice/internal/lab"
)

func TestIrreproducibleValueIsHandedOffBeforeItIsSeen(t *testing.T) {
	t.Parallel()
	// Each command prints its value, and readCommand must print it again later.
	tests := map[string]struct{ command, readCommand string }{
		"part of a random number":   {command: "echo $RANDOM | cut -c1-3"},
		"arithmetic on a clock":     {command: "echo $(( $(date +%s) % 60 ))"},
		"part of a clock":           {command: "date | cut -d: -f3"},
		"a branch on a clock":       {command: "case $(date +%s) in *[02468]) echo even;; *) echo odd;; esac"},
		"a clock in a file name":    {"touch /tmp/$(date +%s); ls /tmp", "ls /tmp"},
		"a stored random number":    {"R=$(echo $RANDOM$RANDOM); echo $R", "echo $R | rev | rev"},
		"a stored gauge":            {"G=$(cut -d' ' -f2 /proc/uptime; grep MemFree /proc/meminfo); echo $G", "echo $G"},
		"a digest of a kernel UUID": {"U=$(" + readUUID + "); echo $U | sha256sum", "echo $U | sha256sum"},
	}
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": len(tests)}})
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := c.takeTarget(t, "ssh")
			run := g.openTerminalSession()
			value := run(test.command)
			if os.Geteuid() != 0 || !strings.Contains(test.command, readUUID) { // root's machines have equal UUIDs
				g.expectSession("full", "committed")
			}
			expectEqual(t, run("factor 91"), "91: 7 13")
			if test.readCommand != "" {
				expectEqual(t, run(test.readCommand), value)
			}
		})
	}
}
