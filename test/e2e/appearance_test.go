package e2e

import (
	"regexp"
	"testing"

	"decoysplice/internal/lab"
)

// Each command is the first of its slot, because eth0 is added on demand.
func TestSlotLooksLikeAServer(t *testing.T) {
	t.Parallel()
	patterns := map[string]string{
		"mount | head -n 99":                                  `(?m)^/dev/vda1 on / type ext4 `,
		"hostname -I":                                         `^100\.64\.0\.\d+`,
		"cat /proc/net/dev":                                   `eth0:`,
		"grep -c RANDOM /etc/bash.bashrc || true":             `^0$`,
		"hostname -I; : </dev/tcp/100.64.0.200/80 && echo ok": `(?m)^ok$`,
	}
	runWithEachServer(t, lab.Options{CheapCounts: map[string]int{"ssh": len(patterns)}}, func(t *testing.T, c *cluster) {
		for command, pattern := range patterns {
			run := c.takeTarget(t, "ssh").openExecSession()
			expectEqual(t, run("factor 91"), "91: 7 13")
			if output := run(command); !regexp.MustCompile(pattern).MatchString(output) {
				t.Errorf("%s printed %q, expected a match of %s", command, output, pattern)
			}
		}
	})
}
