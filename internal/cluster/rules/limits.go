package rules

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.yaml.in/yaml/v4"
)

// maxWindowCount bounds the memory of a Limiter. Past it, further sources are not counted.
const maxWindowCount = 200_000

var periodsByUnit = map[string]time.Duration{"s": time.Second, "m": time.Minute, "h": time.Hour, "d": 24 * time.Hour}

// sessionRate is a number of sessions in each second, minute, hour or day of UTC.
type sessionRate struct {
	count  int
	period time.Duration
}

func (r *sessionRate) UnmarshalYAML(node *yaml.Node) error {
	digits, unit, _ := strings.Cut(node.Value, "/")
	count, err := strconv.ParseUint(digits, 10, 31)
	if r.count, r.period = int(count), periodsByUnit[unit]; err != nil || r.period == 0 {
		return fmt.Errorf("rate is %q, expected a count per s, m, h or d, such as 10/h", node.Value)
	}
	return nil
}

// network is a CIDR prefix, or one address.
type network struct{ netip.Prefix }

func (n *network) UnmarshalYAML(node *yaml.Node) (err error) {
	if address, err := netip.ParseAddr(node.Value); err == nil {
		n.Prefix = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen())
		return nil
	}
	if n.Prefix, err = netip.ParsePrefix(node.Value); err != nil {
		return fmt.Errorf("source is %q, expected an IP address or a CIDR prefix", node.Value)
	}
	return nil
}

func containsAddress(networks []network, address netip.Addr) bool {
	return slices.ContainsFunc(networks, func(current network) bool { return current.Contains(address.Unmap()) })
}

func (r *rule) appliesTo(command Command) bool {
	return (len(r.Personas) == 0 || slices.Contains(r.Personas, command.Persona)) && r.matchesCommand(command.Text) &&
		(len(r.Sources) == 0 || containsAddress(r.Sources, command.Source)) && !containsAddress(r.ExceptSources, command.Source)
}

// Limiter counts the sessions that rules have admitted on one proxy, by the rules' names, so that
// a new Set continues the counts. Its zero value is usable, and it is safe for concurrent use.
type Limiter struct {
	mutex     sync.Mutex
	counts    map[window]int
	sweepTime time.Time
}

// window is one period of a rate. Its source is zero for that of all sources.
type window struct {
	protocol, rule string
	source         netip.Addr
	// endTime is a Unix time.
	endTime int64
}

// admit counts a session unless that would exceed one of the rates of r.
func (l *Limiter) admit(r *rule, command Command) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deleteExpired(command.Time)
	var windows []window
	for source, rate := range map[netip.Addr]*sessionRate{{}: r.Rate, command.Source: r.SourceRate} {
		if rate == nil {
			continue
		}
		current := window{protocol: command.Protocol, rule: r.Name, source: source, endTime: command.Time.Truncate(rate.period).Add(rate.period).Unix()}
		if windows = append(windows, current); l.counts[current] >= rate.count {
			return false
		}
	}
	for _, current := range windows {
		if len(l.counts) < maxWindowCount || l.counts[current] > 0 || !current.source.IsValid() {
			l.counts[current]++
		}
	}
	return true
}

// deleteExpired keeps a margin, since a backtest reads overlapping sessions a little out of order.
func (l *Limiter) deleteExpired(now time.Time) {
	const sweepInterval, margin = time.Minute, 10 * time.Minute
	if l.counts == nil {
		l.counts = map[window]int{}
	}
	if now.Sub(l.sweepTime).Abs() >= sweepInterval {
		l.sweepTime = now
		maps.DeleteFunc(l.counts, func(current window, _ int) bool { return current.endTime < now.Add(-margin).Unix() })
	}
}
