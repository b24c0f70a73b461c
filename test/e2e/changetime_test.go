package e2e

import (
	"fmt"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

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

func TestReplayedFileShowsItsOriginalChangeTime(t *testing.T) {
	t.Parallel()
	run := startWithoutFollowers(t).takeTarget(t, "ssh").openExecSession()
	run("echo contents > /tmp/file")
	time.Sleep(4 * time.Second) // This is the file's age at the replay.
	expectEqual(t, run("factor 91"), "91: 7 13")
	for _, path := range []string{"/tmp/file", "/etc/passwd"} {
		expectTimesOfOneWrite(t, run, path)
		expectEqual(t, run(fmt.Sprintf(`perl -e '@times = (stat "%s")[9, 10]; print $times[1] - $times[0]'`, path)), "0")
		expectEqual(t, run("find "+path+" -cnewer "+path), "")
	}
}
