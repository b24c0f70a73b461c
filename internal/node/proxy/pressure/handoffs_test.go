package pressure

import (
	"testing"
	"time"
)

func TestLateHandoffsAreReportedAndLimitNoAdmission(t *testing.T) {
	var c Controller
	runHandoffs := func(duration time.Duration, lateRate, timelyRate int, expected bool) {
		t.Helper()
		for range duration / time.Second {
			for index := range lateRate + timelyRate {
				c.ObserveHandoff(index < lateRate)
			}
			for range time.Second / interval {
				c.finishInterval(1)
			}
		}
		if c.LacksFullMachines() != expected || c.gain != 0 || c.GetLevel() != Normal {
			t.Fatalf("after %s with %d late and %d timely handoffs a second, LacksFullMachines is %t at gain %.2f and level %d, expected %t and no limit",
				duration, lateRate, timelyRate, c.LacksFullMachines(), c.gain, c.GetLevel(), expected)
		}
	}
	runHandoffs(time.Minute, 1, 0, false)
	runHandoffs(time.Minute, 40, 60, false)
	runHandoffs(3*time.Second, 9, 1, true)
	runHandoffs(time.Minute, 100, 0, true)
	runHandoffs(4*time.Second, 0, 0, false)
	runHandoffs(10*time.Second, 2, 0, true)
}
