package checker

import "testing"

func TestExitStatusesAreCompared(t *testing.T) {
	runVerdictTests(t, []verdictTest{
		{name: "the owner's", expectedCause: "exit status differs", expectedViolationCount: 1, edit: func(f *fixture) {
			f.exchanges[triggerIndex].ExitStatus, f.legs["full"].Commands[triggerIndex].ExitStatus = "1", "0"
		}},
		{name: "a replayed one", edit: func(f *fixture) { f.legs["full"].Commands[pidIndex].ExitStatus = "1" },
			expectedCause: "without a matching replay", expectedViolationCount: 1, expectedFalseHandoffCount: 1},
	})
}
