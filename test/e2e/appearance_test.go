package e2e

import (
	"regexp"
	"strconv"
	"testing"

	"decoysplice/internal/base/testenv"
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

func TestEmulatorAndSlotAgreeOnTheKernelAndTheTraffic(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	runWithEachServer(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}}, func(t *testing.T, c *cluster) {
		run := c.takeTarget(t, "ssh").openExecSession()
		readSentCount := func() (count int) {
			output := run("ifconfig eth0")
			if match := regexp.MustCompile(`TX packets (\d{4,})  bytes \d{6,} \(\d+\.\d [KMG]iB\)`).FindStringSubmatch(output); match != nil {
				count, _ = strconv.Atoi(match[1])
			} else {
				t.Errorf("ifconfig printed %q, expected the traffic of a long uptime", output)
			}
			return count
		}
		release, emulatedCount := run("uname -r"), readSentCount()
		expectEqual(t, run("factor 91"), "91: 7 13")
		expectEqual(t, run("uname -r; ls /boot/vmlinuz-*"), release+"\n/boot/vmlinuz-"+release)
		if count := readSentCount(); count < emulatedCount || count > emulatedCount+1000 {
			t.Errorf("the slot has sent %d packets, and the emulator %d", count, emulatedCount)
		}
		expectEqual(t, c.takeTarget(t, "ssh").openExecSession()("{ echo x > /sys/probe; } 2>&1 | cut -d: -f3-"), "/sys/probe: Permission denied")
	})
}
