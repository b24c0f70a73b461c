package audit

import (
	"testing"

	"decoysplice/internal/protocol/event"
)

func TestJobThatHasNotYetReplacedItsInputKeepsItsLine(t *testing.T) {
	const shellPID, jobPID = 10, 11
	var tracker CauseTracker
	var names []string
	entries := map[string]string{"10/stat": "(sh) S 1 10 10 0 -1", "11/stat": "(sh) R 10 10 10 0 -1", "10/fd/0": "pipe:[1]", "11/fd/0": "pipe:[1]"}
	readEntry := func(path string) string { return entries[path] }
	tracker.startLabeling(&processTree{ProcDirectory: ProcDirectory{ListPIDs: func() []string { return names }, ReadFile: readEntry, ReadLink: readEntry}})
	for input, running := range [][]string{nil, {"10"}, {"10", "11"}} {
		names = running
		tracker.beginCause(&cause{Cause: event.Cause{Input: input}}, input > 0)
	}
	entries["11/fd/0"] = "/dev/null"
	for pid, expected := range map[int]int{shellPID: 2, jobPID: 1} {
		if actual := tracker.findCauseLocked(pid).Input; actual != expected {
			t.Errorf("process %d belongs to input %d, expected %d", pid, actual, expected)
		}
	}
}
