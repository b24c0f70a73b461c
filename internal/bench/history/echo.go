package history

import "time"

// ClockOffsetPeriod is the time that one ClockOffset covers.
const ClockOffsetPeriod = 10 * time.Second

// Echoes describes the network probes that one host sent in the measured window.
type Echoes struct {
	SentCount int `json:"sent_count"`
	// RoundTripCounts is the histogram of the probes that returned.
	RoundTripCounts map[time.Duration]int `json:"round_trip_ns_counts"`
	ClockOffsets    []ClockOffset         `json:"clock_offsets"`
}

// ClockOffset estimates how far a host's clock was ahead of the sender's. Its
// error is at most half of RoundTrip.
type ClockOffset struct {
	HostIndex   int           `json:"host_index"`
	PeriodStart time.Duration `json:"period_start_ns"`
	Offset      time.Duration `json:"offset_ns"`
	RoundTrip   time.Duration `json:"round_trip_ns"`
}
