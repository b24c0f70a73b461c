package programs

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/hostmodel"
)

var trafficLine = regexp.MustCompile(`^( +[RT]X) packets \d+  bytes \d+ \(.*\)$`)

// updateTraffic replaces the counters in a recorded reply of ifconfig by those of host.
func updateTraffic(reply text.Text, host hostmodel.Host) text.Text {
	var received, sent hostmodel.Traffic
	lines := reply.Split("\n")
	for index, line := range lines {
		if name, _, isHeading := strings.Cut(line.Data, ": flags="); isHeading {
			received, sent = host.ComputeTraffic(name, time.Now())
		}
		match, counters := trafficLine.FindStringSubmatch(line.Data), received
		if match == nil {
			continue
		}
		if strings.HasSuffix(match[1], "TX") {
			counters = sent
		}
		lines[index] = text.Concat(text.New(match[1]+" packets "), kernel.FormatGauge(counters.PacketCount), text.New("  bytes "),
			kernel.FormatGauge(counters.ByteCount), text.New(" ("), text.NewField("byte_size", formatTrafficSize(counters.ByteCount)), text.New(")"))
	}
	return text.Join(lines, "\n")
}

// formatTrafficSize truncates to one decimal, as net-tools does.
func formatTrafficSize(byteCount int64) string {
	units, tenths := []string{"B", "KiB", "MiB", "GiB", "TiB"}, 10*byteCount
	for ; len(units) > 1 && tenths > 10*1024; tenths /= 1024 {
		units = units[1:]
	}
	return fmt.Sprintf("%d.%d %s", tenths/10, tenths%10, units[0])
}
