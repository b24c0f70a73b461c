package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
)

// wakeFailureLimit is the number of calls with ErrWoken after which all threads are stopped.
const wakeFailureLimit = 8

// ErrWoken reports that a program has run during RunFrozen, whose next call stops it.
var ErrWoken = errors.New("a sleeping program has woken")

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

// leaveAsleep reports whether the thread sleeps, and is expected to continue to.
func (s *sleeperState) leaveAsleep(threadID int) bool {
	executable, _ := os.Readlink(fmt.Sprint("/proc/", threadID, "/exe")) // An exited thread has none.
	isServer := slices.ContainsFunc(s.serverPrograms, func(program string) bool { return path.Base(program) == path.Base(executable) })
	if s.failureCount >= wakeFailureLimit || isServer {
		return false
	}
	activity := readActivity(threadID)
	if !strings.HasPrefix(activity, "S") || s.failureCount > 0 && activity != s.previousActivities[threadID] {
		return false
	}
	s.activities[threadID] = activity
	return true
}

// checkResult returns ErrWoken if a thread has run since leaveAsleep, which may have caused an err of the guest.
func (s *sleeperState) checkResult(err error) error {
	if _, isFromGuest := errors.AsType[requestError](err); err == nil || isFromGuest {
		for threadID, activity := range s.activities {
			if readActivity(threadID) != activity {
				s.failureCount++
				return ErrWoken
			}
		}
	}
	s.failureCount = 0
	return err
}

// readActivity returns the state of a thread and its counts of context switches.
func readActivity(threadID int) string {
	status := readProcFields(fmt.Sprint(threadID, "/status"))
	return status["State"] + " " + status["voluntary_ctxt_switches"] + " " + status["nonvoluntary_ctxt_switches"]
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
