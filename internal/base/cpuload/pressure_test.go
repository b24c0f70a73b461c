package cpuload

import (
	"testing"
	"time"
)

func TestPressureFollowsTheStalledShareWithinSeconds(t *testing.T) {
	var pressure PressureMeter
	now, stalledTime := time.Unix(1, 0), time.Hour
	if percent := pressure.addSample(now, stalledTime); percent != 0 {
		t.Errorf("the time before the first sample gave %d%%, expected 0", percent)
	}
	for _, expected := range []int{80, 10, 0} {
		percent := 0
		for range 12 {
			now, stalledTime = now.Add(Interval), stalledTime+Interval*time.Duration(expected)/100
			percent = pressure.addSample(now, stalledTime)
		}
		if percent != expected {
			t.Errorf("the pressure is %d%%, expected %d%%", percent, expected)
		}
	}
}
