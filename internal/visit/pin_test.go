package visit

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAConnectionThatReachesAPinnedDecoyKeepsItsVisit(t *testing.T) {
	for _, isServed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(3)
			var state State
			for index := range 5 {
				m := joinSession(c.Client, 0, fmt.Sprint("session-", index))
				if state, _ = m.Enter(t.Context()); index == 0 { // It fails only after the test.
					m.PinWrites("server", false)
				} else if isServed {
					m.KeepVisit()
				}
				time.Sleep(time.Second)
				m.Leave()
				time.Sleep(returnTTL / 3)
			}
			if isPinned := state.Pin.Writer != ""; isPinned != isServed {
				t.Errorf("after connections that were served (%t), the pin is %+v", isServed, state.Pin)
			}
		})
	}
}
