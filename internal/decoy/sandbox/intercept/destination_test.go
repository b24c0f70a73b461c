package intercept

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestFloodOfDatagramsIsDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h Handler
		startTime := time.Now()
		for range destinationBurst + 2*destinationRate {
			h.decideCall(notification{Number: unix.SYS_SENDTO}, nil) // No process has the id 0.
		}
		if duration := time.Since(startTime).Round(time.Millisecond); duration != 2*time.Second {
			t.Errorf("the calls took %s, expected 2s", duration)
		}
	})
}
