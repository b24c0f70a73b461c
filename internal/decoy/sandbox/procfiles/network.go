package procfiles

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// readNetworkFile returns a file of the network namespace of the host's process pid.
func readNetworkFile(name string, pid int) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/%s", pid, name)) // fails only if the reader was killed
	return string(content)
}

// formatDevices adds the host model's traffic to the real /proc/net/dev.
func (v *view) formatDevices(content string, now time.Time) string {
	const lineFormat, sentIndex = "%6s: %7d %7d %4d %4d %4d %5d %10d %9d %8d %7d %4d %4d %4d %5d %7d %10d\n", 8
	var result strings.Builder
	for line := range strings.Lines(content) {
		name, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields := strings.Fields(rest)
		if len(fields) != 2*sentIndex || name != "lo" && name != "eth0" {
			result.WriteString(line)
			continue
		}
		received, sent := v.host.ComputeTraffic(name, now)
		// The device discards its own IPv6 announcements at random times, which no emulator could match.
		const receivedDropsIndex = 3
		fields[receivedDropsIndex] = "0"
		added, values := [2 * sentIndex]int64{received.ByteCount, received.PacketCount, sentIndex: sent.ByteCount, sent.PacketCount}, []any{name}
		for index, field := range fields {
			count, _ := strconv.ParseInt(field, 10, 64) // The kernel prints numbers.
			values = append(values, count+added[index])
		}
		fmt.Fprintf(&result, lineFormat, values...)
	}
	return result.String()
}

var (
	tcpCounters = regexp.MustCompile(`(?m)^TCP: inuse (\d+) orphan \d+ tw (\d+) alloc \d+ mem \d+$`)
	tcp6InUse   = regexp.MustCompile(`TCP6: inuse (\d+)`)
	udpMemory   = regexp.MustCompile(`(?m)^(UDP: inuse \d+ mem) \d+$`)
)

// formatSocketCounters replaces the values in /proc/net/sockstat that Linux keeps for the whole machine.
func formatSocketCounters(content, content6 string) string {
	allocatedCount := 0
	for _, match := range [][]string{tcpCounters.FindStringSubmatch(content), tcp6InUse.FindStringSubmatch(content6)} {
		if match != nil {
			count, _ := strconv.Atoi(match[1]) // It has only digits.
			allocatedCount += count
		}
	}
	replaced := tcpCounters.ReplaceAllString(content, fmt.Sprintf("TCP: inuse $1 orphan 0 tw $2 alloc %d mem 1", allocatedCount))
	return udpMemory.ReplaceAllString(replaced, "$1 0")
}
