package full

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/protocol/event"
)

// recordFiles returns the reports of files in a slot that has run command, and the count of the lost ones.
func recordFiles(t *testing.T, command string) (changes []event.FileChange, lostCount int) {
	requireHostRoot(t)
	t.Parallel()
	var mutex sync.Mutex
	addReport := func(activity event.Activity) bool {
		mutex.Lock()
		defer mutex.Unlock()
		switch details := activity.(type) {
		case event.FileChange:
			changes = append(changes, details)
		case event.ActivityLoss:
			lostCount += details.FileCount
		}
		return true
	}
	machine := startMachine(t, Options{Protocols: []string{"ssh"}, NewDestination: func(string) audit.Destination { return audit.Destination{Report: addReport} }})
	binding := newBinding("ssh", "root")
	slot, err := machine.Acquire(t.Context(), binding)
	testenv.RequireNoError(t, err)
	openShell(t, slot, binding).runCommand("cd /tmp; " + command)
	slot.Close()
	return changes, lostCount
}

func hasContent(changes []event.FileChange, content string) bool {
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	return slices.ContainsFunc(changes, func(change event.FileChange) bool { return change.SHA256 == hash })
}

func TestOverwrittenScriptsAreRecorded(t *testing.T) {
	for invocation, versionCount := range map[string]int{
		"sh a": 150, "bash -o pipefail /tmp/a": 12, "sh < a": 12, "ln -sf /tmp/a /root/link; perl ../root/link": 12,
		"cat a | sh": 3, "cp -n /bin/dash renamed; ./renamed a": 3,
	} {
		t.Run(invocation, func(t *testing.T) {
			changes, _ := recordFiles(t, fmt.Sprintf(`for n in $(seq %d); do echo "# stage $n" > a; %s; > a; done; rm a`, versionCount, invocation))
			for index := range versionCount {
				if script := fmt.Sprintf("# stage %d\n", 1+index); !hasContent(changes, script) {
					t.Errorf("none of %d reports has the script %q", len(changes), script)
				}
			}
		})
	}
}

func TestReadsOfAGrowingFileAddNoVersions(t *testing.T) {
	for _, reader := range []string{"wc log", "perl -ne 1 log", "sh /etc/profile log", "sh /etc/profile < log", "sh -c : < log"} {
		t.Run(reader, func(t *testing.T) {
			changes, _ := recordFiles(t, "exec 3> log; for n in $(seq 20); do echo $n >&3; "+reader+"; done; exec 3>&-")
			// A scan at the end of the first second can find the file, but not each of its 20 versions.
			if len(changes) == 0 || len(changes) > 2 {
				t.Errorf("the file has %d reports, expected 1 or 2", len(changes))
			}
		})
	}
}

func TestEachDeletedFileIsRecordedOrCounted(t *testing.T) {
	const fileCount = 500
	changes, lostCount := recordFiles(t, fmt.Sprintf("for n in $(seq %d); do echo $n > f$n; done; rm f*", fileCount))
	paths := map[string]bool{}
	for _, change := range changes {
		paths[change.Path] = true
	}
	if len(paths) != fileCount || lostCount != 0 {
		t.Errorf("%d files are recorded and %d counted as lost, expected %d and 0", len(paths), lostCount, fileCount)
	}
}

// The shell reads such a script itself, so no call of execve lets the recorder read it first.
func TestKnownIssueOfASourcedScriptThatIsOverwritten(t *testing.T) {
	const versionCount = 20
	changes, lostCount := recordFiles(t, fmt.Sprintf(`for n in {1..%d}; do echo "# stage $n" > a; . ./a; done`, versionCount))
	if len(changes)+lostCount >= versionCount {
		t.Errorf("%d versions are recorded and %d counted, so the known issue is gone", len(changes), lostCount)
	}
}
