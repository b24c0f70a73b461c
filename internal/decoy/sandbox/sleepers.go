package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
)

// After wakeFailureLimit calls with ErrWoken, all threads are stopped. After attemptLimit, the series fails.
const wakeFailureLimit, attemptLimit = 8, 12

// ErrWoken reports that a program has run during RunFrozen, whose next call stops it.
var ErrWoken = errors.New("a program has woken or was not stopped")

// sleeperState has the threads that RunFrozen leaves in their system calls: those that have slept since the
// first of a series of calls with ErrWoken. A stop thus prolongs a timeout by no more than that series has taken.
type sleeperState struct {
	// activities holds the result of readActivity for each, and previousActivities that of the previous call in the series.
	activities, previousActivities map[int]string
	failureCount                   int
	// serverPrograms are paths. Their threads wake too often to be spared, and repeat their calls by themselves.
	serverPrograms []string
}

func (s *sleeperState) beginFreeze(serverPrograms []string) {
	s.activities, s.previousActivities, s.serverPrograms = map[int]string{}, s.activities, serverPrograms
}

func (s *sleeperState) isServer(threadID int) bool {
	executable, _ := os.Readlink(fmt.Sprint("/proc/", threadID, "/exe")) // An exited thread has none.
	return slices.ContainsFunc(s.serverPrograms, func(program string) bool { return path.Base(program) == path.Base(executable) })
}

// leaveAsleep reports whether the thread sleeps, and is expected to continue to.
func (s *sleeperState) leaveAsleep(threadID int) bool {
	if s.failureCount >= wakeFailureLimit || s.isServer(threadID) {
		return false
	}
	activity := readActivity(threadID)
	if !strings.HasPrefix(activity, "S") || s.failureCount > 0 && activity != s.previousActivities[threadID] {
		return false
	}
	s.activities[threadID] = activity
	return true
}

// countResult returns err of runChecked, unless that ends a series. stopErr is that of freezeDescendants.
func (s *sleeperState) countResult(err, stopErr error) error {
	if errors.Is(err, ErrWoken) {
		if s.failureCount++; s.failureCount < attemptLimit {
			return err
		}
		err = errors.Join(fmt.Errorf("a program has run in each of %d attempts to freeze the sandbox", attemptLimit), stopErr)
	}
	s.failureCount = 0
	return err
}

// readProcFields returns the "key: value" lines of a file below the host's /proc, or none if its thread has exited.
func readProcFields(name string) map[string]string {
	content, _ := os.ReadFile("/proc/" + name)
	fields := map[string]string{}
	for line := range strings.Lines(string(content)) {
		key, value, _ := strings.Cut(line, ":")
		fields[key] = strings.TrimSpace(value)
	}
	return fields
}
