package steer

import (
	"fmt"
	"log/slog"
	"maps"
	"strconv"

	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/dataplane/namespace"
)

// minConntrackLimit takes about 300 MiB if the table fills. The kernel's default
// is 65,536 entries on a machine with 4 GiB.
const minConntrackLimit = 1 << 20

// tuneConntrack must follow a rule that makes the kernel load its module. It
// also writes the other sysctls.
func (t *tunnel) tuneConntrack() error {
	maps.Copy(t.sysctls, map[string]string{
		// The proxy's TCP stack judges sequence numbers, as a real host's would.
		"netfilter/nf_conntrack_tcp_be_liberal": "1",
		// A flow can move to another switch or proxy in mid-stream.
		"netfilter/nf_conntrack_tcp_loose": "1",
		// At the default of 120 s, closed scans would fill most of the table.
		"netfilter/nf_conntrack_tcp_timeout_time_wait": "10",
	})
	if limit := readConntrackValue("max"); limit < minConntrackLimit {
		size := strconv.Itoa(minConntrackLimit)
		// Both values are read-only outside the machine's initial network namespace.
		err := namespace.WriteSysctls(map[string]string{"netfilter/nf_conntrack_buckets": size, "netfilter/nf_conntrack_max": size})
		if err != nil {
			slog.Debug("keeping the size of the conntrack table", "limit", limit, "cause", err)
		}
	}
	return namespace.RestoreSysctls(t.sysctls)
}

// readConntrackValue returns 0 if the kernel does not provide the value.
func readConntrackValue(name string) int {
	value, _ := strconv.Atoi(namespace.ReadSysctl("netfilter/nf_conntrack_" + name))
	return value
}

// CheckConntrack returns an error if the kernel is about to drop new flows.
func CheckConntrack() error {
	count, limit := readConntrackValue("count"), readConntrackValue("max")
	if limit > 0 && count >= limit-limit/100 {
		return fmt.Errorf("the conntrack table has %d of %d entries: raise net.netfilter.nf_conntrack_max", count, limit)
	}
	return nil
}

// RegisterConntrackMetrics adds the gauges of a switch's or proxy's conntrack table.
func RegisterConntrackMetrics(m *monitor.Monitor, role pki.Role) {
	m.AddGauge(string(role)+"_conntrack_entries", "Tracked flows.", func() float64 { return float64(readConntrackValue("count")) })
	m.AddGauge(string(role)+"_conntrack_limit", "Limit on tracked flows.", func() float64 { return float64(readConntrackValue("max")) })
}
