package checker

import (
	"strings"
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

func TestFailureOfAnAdmittedConnectionIsAViolation(t *testing.T) {
	killNode := func(name string, startSeconds float64) history.Fault {
		return history.Fault{Action: workload.FaultKill, Nodes: []string{name}, StartSeconds: startSeconds, EndSeconds: startSeconds}
	}
	const hang, reset, earlyReset = "a client hung", "reset after its login", "reset before its login"
	for name, test := range map[string]struct {
		cause, banner string
		// answeredCount is the number of answered commands. One more is sent.
		answeredCount int
		faults        []history.Fault
		expectedCause string
	}{
		"reset":                          {history.CauseReset, "", 2, nil, reset},
		"reset by its proxy's kill":      {history.CauseReset, "", 2, []history.Fault{killNode("proxy-1", 3)}, reset},
		"reset by two kills":             {history.CauseReset, "", 2, []history.Fault{killNode("proxy-2", 2), killNode("proxy-1", 3)}, ""},
		"reset by its slot's loss":       {history.CauseReset, "", 2, []history.Fault{killNode("full-host-1", 3)}, ""},
		"reset after the greeting":       {history.CauseReset, "SSH-2.0", 0, nil, earlyReset},
		"handshake on a killed proxy":    {history.CauseReset, "SSH-2.0", 0, []history.Fault{killNode("proxy-1", 3)}, ""},
		"reset without admission":        {history.CauseReset, "", 0, nil, ""},
		"timeout":                        {history.CauseTimeout, "", 2, nil, hang},
		"timeout after the greeting":     {history.CauseTimeout, "SSH-2.0", 0, nil, hang},
		"timeout during its host's loss": {history.CauseTimeout, "", 2, []history.Fault{killNode("full-host-1", 8)}, ""},
	} {
		for _, isSelected := range []bool{true, false} {
			f := newFixture(t)
			connection := f.session.Connections[0]
			last := &f.exchanges[test.answeredCount]
			// The client's timeout has started before its input was sent.
			last.Latency, connection.CloseTime = 0, last.SendTime+history.HangTimeout-time.Millisecond
			connection.Banner, connection.Exchanges = test.banner, f.exchanges[:test.answeredCount+1]
			f.session.Failure, f.ExternalFaults = &history.Failure{Cause: test.cause, Timeout: history.HangTimeout}, test.faults
			if !isSelected {
				f.session.Stream, f.generatorHost.Manifest.SampleShare, f.decoyHost.Legs, f.captureHost.Streams = workload.Background, 0, nil, nil
			}
			report, err := Check(f.Evidence, 0)
			if err != nil {
				t.Fatal(err)
			}
			var causes string
			for _, group := range report.Violations {
				if strings.HasPrefix(group.Cause, PromiseAvailability) || strings.Contains(group.Cause, hang) {
					causes += group.Cause
				}
			}
			if (causes == "") != (test.expectedCause == "") || !strings.Contains(causes, test.expectedCause) {
				t.Errorf("%s with isSelected %t: the violations are %q, expected %q", name, isSelected, causes, test.expectedCause)
			}
		}
	}
}
