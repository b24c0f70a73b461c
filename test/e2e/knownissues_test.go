package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

// maxTimeOffset allows for the rounding of two times to seconds.
const maxTimeOffset = 2

// startWithoutFollowers returns a lab whose sessions replay only when they escalate.
func startWithoutFollowers(t *testing.T) *cluster {
	return startCluster(t, lab.Options{
		CheapCounts: map[string]int{"ssh": 1}, Sessions: config.Sessions{FollowerDebt: time.Hour},
		Rules: []byte("{version: 1, escalate_unsupported: true, hold_timeout_ms: 60000, escalate: {ssh: [factor]}}"),
	})
}

// expectTimesOfOneWrite requires that stat shows a change and a birth of path at its modification.
func expectTimesOfOneWrite(t *testing.T, run runCommand, path string) {
	t.Helper()
	var modificationTime, changeTime, birthTime int64
	_, err := fmt.Sscan(run("stat -c '%Y %Z %W' "+path), &modificationTime, &changeTime, &birthTime)
	testenv.RequireNoError(t, err)
	if changeTime != modificationTime || birthTime != modificationTime {
		t.Errorf("%s has the change time %d and the birth time %d, expected %d", path, changeTime, birthTime, modificationTime)
	}
}

// Only statx is corrected, and perl does not use it.
func TestKnownIssueOfAChangeTimeThatIsTheSlots(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	run := startWithoutFollowers(t).takeTarget(t, "ssh").openExecSession()
	run("echo contents > /tmp/file")
	time.Sleep((maxTimeOffset + 2) * time.Second) // This is the file's age at the replay.
	expectEqual(t, run("factor 91"), "91: 7 13")
	for _, path := range []string{"/tmp/file", "/etc/passwd"} {
		expectTimesOfOneWrite(t, run, path)
		expectEqual(t, run(fmt.Sprintf(`perl -e '@times = (stat "%s")[9, 10]; print $times[1] - $times[0] > %d'`, path, maxTimeOffset)), "1")
	}
}

// With escalate_unsupported off, the emulator answers mktemp as it does while no machine is free.
func TestKnownIssueOfASubstringThatShowsTheNameOfAnExternalMachine(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "/usr/sbin/sshd")
	run := startCluster(t, lab.Options{
		CheapCounts: map[string]int{"ssh": 1}, Attachment: loadAttachment(t, "full-ssh.yaml"),
		Rules: []byte("{version: 1, escalate_unsupported: false, hold_timeout_ms: 60000, escalate: {ssh: [factor]}}"),
	}).takeTarget(t, "ssh").openExecSession()
	path := run("mktemp")
	expectEqual(t, run("factor 91"), "91: 7 13")
	value, suffix, _ := strings.Cut(run("name="+path+"; echo $name ${name: -6}"), " ")
	expectEqual(t, value, path)
	if strings.HasSuffix(path, suffix) {
		t.Errorf("the substring %q is now part of %s; delete the known issue", suffix, path)
	}
}
