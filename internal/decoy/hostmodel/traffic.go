package hostmodel

import "time"

// Traffic holds the counters of one direction of an interface.
type Traffic struct{ PacketCount, ByteCount int64 }

// ComputeTraffic returns what the interface called name has carried since the boot. Each
// counter rises at a constant rate.
func (h Host) ComputeTraffic(name string, now time.Time) (received, sent Traffic) {
	compute := func(label string, minRate, maxRate, minSize, maxSize float64) Traffic {
		packetCount := max(now.Sub(h.BootTime).Seconds(), 0) * h.DeriveNumber(label+" rate", minRate, maxRate)
		return Traffic{int64(packetCount), int64(packetCount * h.DeriveNumber(label+" size", minSize, maxSize))}
	}
	if name == "lo" {
		received = compute("loopback", 0.002, 0.05, 70, 160)
		return received, received
	}
	return compute("received", 2, 6, 180, 520), compute("sent", 1, 2, 140, 380)
}
