package pace

import (
	"net/netip"
	"time"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/protocol"
)

const (
	// An outlier takes outlierRatio times the predicted latency.
	outlierRatio = 3
	// One source supplies at most outlierLimit of them in outlierPeriod.
	outlierLimit  = 3
	outlierPeriod = time.Hour
	// The limit does not apply while witnessCount sources have outliers within
	// witnessPeriod, since the full machines are then really slow.
	witnessCount  = 8
	witnessPeriod = 10 * time.Second
)

// outlierFilter is bounded, since each witnessPeriod adds at most witnessCount sources to counts.
type outlierFilter struct {
	counts                fairshare.Usage
	witnesses             map[netip.Addr]bool
	countsEnd, witnessEnd time.Time
	confirmedUntil        time.Time
}

// AdmitsLatency reports whether a replay of source may be observed. A client can make
// an input slower than its class shows, and would otherwise delay all other sessions.
func (m *Models) AdmitsLatency(now time.Time, source netip.Addr, protocolName string, input protocol.Message, latency time.Duration) bool {
	if latency < (outlierRatio-1)*latencyOffset {
		return true
	}
	groupName, terms := splitClass(Classify(protocolName, input))
	if m.computeLatencyRatio(key{protocolName, groupName}, terms, latency) < outlierRatio || !isRepresentative(groupName, terms, input) {
		return true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.outliers.admitOutlier(now, fairshare.GetSourceKey(source))
}

func (f *outlierFilter) admitOutlier(now time.Time, source netip.Addr) bool {
	if now.After(f.countsEnd) {
		f.counts, f.countsEnd = fairshare.Usage{}, now.Add(outlierPeriod)
	}
	if now.After(f.witnessEnd) {
		f.witnesses, f.witnessEnd = map[netip.Addr]bool{}, now.Add(witnessPeriod)
	}
	if len(f.witnesses) < witnessCount {
		f.witnesses[source] = true
	} else {
		f.confirmedUntil = f.witnessEnd.Add(witnessPeriod)
	}
	if now.Before(f.confirmedUntil) {
		return true
	}
	f.counts.AddUnits(source, 1)
	return f.counts[source] <= outlierLimit
}
