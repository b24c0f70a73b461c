package decoyhost

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol"
)

// silentConn has no output, and takes writeTime for each input.
type silentConn struct {
	protocol.Conn
	ctx       context.Context
	writeTime time.Duration
}

func (c silentConn) Read() (protocol.Message, error) {
	<-c.ctx.Done()
	return protocol.Message{}, net.ErrClosed
}

func (c silentConn) Write(...protocol.Message) error {
	sleep.For(c.ctx, c.writeTime)
	return nil
}

type delayedProber time.Duration

func (p delayedProber) Probe(ctx context.Context) error {
	sleep.For(ctx, time.Duration(p))
	return ctx.Err()
}

func TestOnlyAHungDecoyLosesItsSession(t *testing.T) {
	const forever = 24 * time.Hour
	for name, c := range map[string]struct {
		tier              protocol.Tier
		writeTime         time.Duration
		subject           any
		isRead            bool
		expectedAbortTime time.Duration
	}{
		"slow command":                 {protocol.Full, 0, delayedProber(0), true, 0},
		"overloaded slot":              {protocol.Full, 0, delayedProber(8 * time.Second), true, 0},
		"hung slot":                    {protocol.Full, 0, delayedProber(forever), true, 13 * time.Second},
		"command that ignores stdin":   {protocol.Cheap, forever, delayedProber(0), true, 0},
		"hung shell emulator":          {protocol.Cheap, forever, delayedProber(forever), true, 5 * time.Second},
		"input that needs no reply":    {protocol.Cheap, 0, nil, true, 0},
		"emulator under backpressure":  {protocol.Cheap, forever, nil, false, 0},
		"emulator that takes no input": {protocol.Cheap, forever, nil, true, 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var w watchdog
			startTime, abortTimes := time.Now(), make(chan time.Duration, 2)
			conn := w.watchSession(silentConn{ctx: t.Context(), writeTime: c.writeTime}, c.tier, c.subject, func(error) { abortTimes <- time.Since(startTime) })
			go w.checkSessions(t.Context())
			go func() { _ = conn.Write(protocol.Message{}) }()
			if c.isRead {
				go func() { _, _ = conn.Read() }()
			}
			time.Sleep(time.Hour)
			abortTimes <- 0
			if abortTime := <-abortTimes; abortTime != c.expectedAbortTime {
				t.Errorf("%s: aborted after %s, expected %s (0 for never)", name, abortTime, c.expectedAbortTime)
			}
		})
	}
}
