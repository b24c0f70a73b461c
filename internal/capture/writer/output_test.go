package writer

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

func TestExcessOutputIsSharedBySourceAndNotByStream(t *testing.T) {
	const seconds = 100
	var limiter outputLimiter
	now := time.Now()
	single, parallel := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	resumeTimes := map[netip.Addr][]time.Time{single: make([]time.Time, 1), parallel: make([]time.Time, 20)}
	byteCounts := map[netip.Addr]float64{}
	for address := range resumeTimes {
		limiter.chargeSource(address, outputAllowance, now)
	}
	for end := now.Add(seconds * time.Second); now.Before(end); now = now.Add(time.Millisecond) {
		for address, streams := range resumeTimes {
			for index := range streams {
				if !streams[index].After(now) {
					streams[index] = limiter.chargeSource(address, outputChargeSize, now)
					byteCounts[address] += outputChargeSize
				}
			}
		}
	}
	for address, byteCount := range byteCounts {
		const expected = seconds * (excessOutputPerSecond/2 + outputAllowancePerSecond)
		if math.Abs(byteCount/expected-1) > 0.05 {
			t.Errorf("%s logged %.0f bytes, expected %d", address, byteCount, expected)
		}
	}
	resumeTime := limiter.chargeSource(netip.MustParseAddr("192.0.2.3"), outputAllowance, now)
	if resumeTime.After(now) {
		t.Errorf("a download within its allowance waits %s", resumeTime.Sub(now))
	}
	limiter.chargeSource(single, outputChargeSize, now.Add(24*time.Hour))
	if len(limiter.allowances) != 1 {
		t.Errorf("%d allowances remain after a day, expected 1", len(limiter.allowances))
	}
}

func TestSmallRepliesOfAThrottledSourceDoNotWait(t *testing.T) {
	w, address := New(Options{}), netip.MustParseAddrPort("192.0.2.1:4000")
	defer w.Close()
	w.outputLimiter.chargeSource(address.Addr(), outputAllowance, time.Now())
	w.outputLimiter.allowances[address.Addr()].SetBurst(0)
	stream := w.OpenStream(record.NewSessionID())
	stream.AppendEvent(event.Connect{Source: address})
	for _, hasInput := range []bool{true, false} {
		for range 2 * outputChargeSize / 256 {
			if hasInput {
				stream.AppendMessage(protocol.Input, protocol.Message{Data: []byte("poll")})
			}
			stream.AppendMessage(protocol.Output, protocol.Message{Data: make([]byte, 256)})
		}
		if stream.outputResumeTime.IsZero() != hasInput {
			t.Errorf("with input %t, the output resumes at %s", hasInput, stream.outputResumeTime)
		}
	}
}
