package checker

import (
	"testing"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

func TestHangAfterTheLastFaultIsAViolation(t *testing.T) {
	// The trigger is sent at 3 s, and its client leaves at 23 s.
	for faultEndSeconds, expectedCount := range map[float64]int{2.5: 1, 4: 1, 12: 0, 30: 0} {
		f := newFixture(t)
		f.exchanges[triggerIndex].Latency, f.session.Connections[0].CloseTime = 0, 23*time.Second
		f.session.Failure = &history.Failure{Cause: history.CauseTimeout}
		f.ExternalFaults = []history.Fault{{Action: workload.FaultKill, Nodes: []string{"proxy-1"}, StartSeconds: 2.2, EndSeconds: faultEndSeconds}}
		report, err := Check(f.Evidence, 0)
		if err != nil || report.PromiseViolationCount != expectedCount {
			t.Errorf("a fault until %v s gives %+v (error: %v), expected %d violations", faultEndSeconds, report.Violations, err, expectedCount)
		}
	}
}
