package pressure

import (
	"testing"
	"time"
)

func TestShortQueuesLimitAdmissionOnlyOnASaturatedMachine(t *testing.T) {
	const baseLatency, latency = time.Millisecond, time.Millisecond + saturatedDelayLimit
	for name, test := range map[string]struct {
		usedCores  float64
		cpuPercent int
		decoyName  string
		isLimited  bool
	}{
		"saturated":        {2, 90, "near", true},
		"other programs":   {0.5, 90, "near", false},
		"idle processors":  {2, 30, "near", false},
		"long round trips": {2, 90, "remote", false},
	} {
		var c Controller
		c.ObserveCPULoad(test.cpuPercent)
		c.ObserveOpen("near", baseLatency)
		for range 5 * time.Second / interval {
			for range 10 {
				c.ObserveOpen(test.decoyName, latency)
			}
			c.finishInterval(test.usedCores)
		}
		if isLimited := c.gain > 0; isLimited != test.isLimited || c.GetLevel() != Normal {
			t.Errorf("%s: isLimited is %t at level %d, expected %t at Normal", name, isLimited, c.GetLevel(), test.isLimited)
		}
	}
}

func TestMedianDelayLimitsAdmissionOnlyWithoutIdleTime(t *testing.T) {
	for cpuPercent, expected := range map[int]bool{60: false, 95: true} {
		var c Controller
		c.ObserveCPULoad(cpuPercent)
		for range 5 * time.Second / interval {
			for index := range 10 {
				c.ObserveOpen("decoy", time.Millisecond+time.Duration(index/3)*openDelayLimit)
			}
			c.finishInterval(saturatedCores / 2.0)
		}
		if isLimited := c.gain > 0; isLimited != expected {
			t.Errorf("at %d%% of the CPU time, isLimited is %t, expected %t", cpuPercent, isLimited, expected)
		}
	}
}
