package echo

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

func TestProbesMeasureRoundTripsAndClockOffsets(t *testing.T) {
	expectedOffsets := []time.Duration{0, time.Minute, -time.Hour}
	addresses := make([]netip.AddrPort, len(expectedOffsets))
	var endpoints []*Endpoint
	now := time.Now()
	for index, offset := range expectedOffsets {
		conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		testenv.RequireNoError(t, err)
		addresses[index] = conn.LocalAddr().(*net.UDPAddr).AddrPort()
		endpoints = append(endpoints, &Endpoint{
			Conn: conn, Addresses: addresses, HostIndex: index, StartTime: now.Add(-offset), ProxyHostIndexes: []int{1}, FullHostIndexes: []int{2},
		})
	}
	endpoints[0].Window = workload.Window{End: time.Hour}
	_, err := endpoints[0].Conn.WriteToUDPAddrPort([]byte("truncated"), addresses[1])
	testenv.RequireNoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	results := make([]history.Echoes, len(endpoints))
	var group errgroup.Group
	for index, endpoint := range endpoints {
		group.Go(func() (err error) {
			results[index], err = endpoint.Run(ctx)
			return err
		})
	}
	testenv.RequireNoError(t, group.Wait())
	if len(results[0].RoundTripCounts) == 0 || len(results[0].ClockOffsets) != 2 || results[1].SentCount != 0 {
		t.Fatalf("the results are %+v, expected round trips and two offsets on host 0 only", results)
	}
	for _, measured := range results[0].ClockOffsets {
		if expected := expectedOffsets[measured.HostIndex]; (measured.Offset - expected).Abs() > measured.RoundTrip/2 {
			t.Errorf("the estimate is %+v, expected an offset of %s", measured, expected)
		}
	}
}
