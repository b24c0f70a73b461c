package sandbox

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
)

// runChecked returns ErrWoken unless the kernel's scheduler shows that no program has executed during run.
// Unlike a comparison of files, that also covers shared mappings, and changes within one tick of the file clock.
//
// A thread that has executed is still running, has a new context switch, or has exited. One that the guest has
// started meanwhile has also taken a PID.
func (s *Sandbox) runChecked(ctx context.Context, run func() error) error {
	initialState, err := s.ReadKernelState(ctx)
	if err != nil {
		return err
	}
	initialActivities, isBlocked := readBlockedActivities(s.process.Pid)
	if !isBlocked {
		return ErrWoken
	}
	runErr := run()
	if _, isFromGuest := errors.AsType[requestError](runErr); runErr != nil && !isFromGuest { // A program can cause an error of the guest.
		return runErr
	}
	finalActivities, isBlocked := readBlockedActivities(s.process.Pid)
	finalState, err := s.ReadKernelState(ctx)
	if err == nil && (!isBlocked || finalState != initialState || !maps.Equal(finalActivities, initialActivities)) {
		return ErrWoken
	}
	return errors.Join(runErr, err)
}

// readBlockedActivities returns readActivity for each living thread below pid, unless one of them is running.
func readBlockedActivities(pid int) (activities map[int]string, isBlocked bool) {
	activities = map[int]string{}
	for _, threadID := range listDescendantThreads(pid) {
		// A thread has the state S already while it checks whether to sleep. This file also waits until it has left its CPU.
		call, _ := os.ReadFile(fmt.Sprint("/proc/", threadID, "/syscall")) // It may have exited.
		switch activity := readActivity(threadID); {
		case strings.ContainsAny(activity[:1], "ZX "):
		case activity[0] == 'R' || string(call) == "running\n":
			return nil, false
		default:
			activities[threadID] = activity
		}
	}
	return activities, true
}

// readActivity returns the state of a thread and its counts of context switches. These are empty if it is gone.
func readActivity(threadID int) string {
	status := readProcFields(fmt.Sprint(threadID, "/status"))
	return status["State"] + " " + status["voluntary_ctxt_switches"] + " " + status["nonvoluntary_ctxt_switches"]
}
