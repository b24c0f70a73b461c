package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

// ErrWoken reports that a program has run during RunFrozen, whose next call stops more of them.
var ErrWoken = errors.New("a sleeping program has woken")

// sleeperState has the threads that RunFrozen leaves in their system calls.
type sleeperState struct {
	// activities holds the result of readActivity for each.
	activities map[int]string
	// wokenIDs has those that woke during the latest call. failureCount counts the consecutive calls with any.
	wokenIDs     map[int]bool
	failureCount int
}

// leaveAsleep reports whether the thread sleeps, and is expected to continue to.
func (s *sleeperState) leaveAsleep(threadID int) bool {
	if s.failureCount >= wakeFailureLimit || s.wokenIDs[threadID] {
		return false
	}
	activity := readActivity(threadID)
	if !strings.HasPrefix(activity, "State:\tS") {
		return false
	}
	s.activities[threadID] = activity
	return true
}

// checkResult returns ErrWoken, which may have caused err, if a thread has run since leaveAsleep.
func (s *sleeperState) checkResult(err error) error {
	s.wokenIDs = map[int]bool{}
	for threadID, activity := range s.activities {
		if readActivity(threadID) != activity {
			s.wokenIDs[threadID] = true
		}
	}
	if len(s.wokenIDs) == 0 {
		s.failureCount = 0
		return err
	}
	s.failureCount++
	return ErrWoken
}

// readActivity returns the state of a thread and its counts of context switches.
func readActivity(threadID int) (activity string) {
	status, _ := os.ReadFile(fmt.Sprint("/proc/", threadID, "/status")) // An exited thread has none.
	for line := range strings.Lines(string(status)) {
		if strings.HasPrefix(line, "State:") || strings.Contains(line, "voluntary_ctxt_switches:") {
			activity += line
		}
	}
	return activity
}
