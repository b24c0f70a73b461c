package sandbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/cgroup"
)

const (
	// freezeTimeout bounds the wait for all threads to stop.
	freezeTimeout = 2 * time.Second
	// A thread that sleeps uninterruptibly after vforkTimeout waits for a frozen child. It stops before it next runs.
	vforkTimeout, freezePollInterval = 100 * time.Millisecond, 200 * time.Microsecond
)

// RunFrozen calls run while no program of the sandbox executes. It uses ptrace, because SIGSTOP
// would be reported to a shell with job control, and a freezer needs a delegated cgroup.
//
// A stop restarts some timeouts, so a sleeping thread is not stopped, unless it runs one of serverPrograms.
// The result depends on no stop: it is ErrWoken if any thread has run, at most attemptLimit times in a row.
func (s *Sandbox) RunFrozen(ctx context.Context, serverPrograms []string, run func() error) error {
	return s.runStopped(serverPrograms, func() error { return s.runChecked(ctx, run) })
}

// runStopped is RunFrozen for a function that itself returns ErrWoken if a program has disturbed it.
func (s *Sandbox) runStopped(serverPrograms []string, run func() error) error {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		return fmt.Errorf("the kernel lacks CONFIG_PROC_CHILDREN: %w", err)
	}
	s.freezeMutex.Lock()
	defer s.freezeMutex.Unlock()
	s.sleepers.beginFreeze(serverPrograms)
	result := make(chan error, 1)
	var exitingTracerID int
	go runOnExitingThread(func() {
		freezer := s.group.NewFreezer()
		tracees, stopErr, err := freezeDescendants(s.process.Pid, &s.sleepers, freezer)
		if err == nil {
			err = s.sleepers.countResult(run(), stopErr)
		}
		if err := freezer.Thaw(); err != nil {
			slog.Warn("a traced program may remain frozen", "error", err)
		}
		transfers := findPartialTransfers(tracees)
		if len(transfers) == 0 || !transferTracers.TryAcquire(1) {
			exitingTracerID = unix.Gettid()
			result <- err
			return
		}
		defer transferTracers.Release(1)
		result <- err
		completeTransfers(transfers, &s.freezeMutex)
	})
	err := <-result
	// A later call would take the threads that are still traced for frozen, and they would then resume.
	for exitingTracerID != 0 && unix.Tgkill(os.Getpid(), exitingTracerID, 0) == nil {
		time.Sleep(freezePollInterval)
	}
	return err
}

// runOnExitingThread must be the body of a goroutine. The exit of the thread detaches all of its
// tracees, whatever their state. The main thread would not exit.
func runOnExitingThread(run func()) {
	runtime.LockOSThread()
	if unix.Gettid() != os.Getpid() {
		run()
		return
	}
	defer runtime.UnlockOSThread()
	started := make(chan struct{})
	go runOnExitingThread(func() {
		close(started)
		run()
	})
	<-started
}

// freezeDescendants repeats its walk until that finds no new thread, since a thread can fork before it stops.
// stopErr is the reason why a thread may still run.
func freezeDescendants(pid int, sleepers *sleeperState, freezer *cgroup.Freezer) (allTracees []int, stopErr, _ error) {
	isVisited, startTime := map[int]bool{}, time.Now()
	for {
		var tracees []int
		isComplete := true
		for _, threadID := range listDescendantThreads(pid) {
			if isVisited[threadID] {
				continue
			}
			// The guest serves no request until its child has called execve, so that child must run on.
			if isComplete = false; hasSameExecutable(threadID, pid) {
				time.Sleep(freezePollInterval)
				continue
			}
			if isVisited[threadID] = true; sleepers.leaveAsleep(threadID) {
				continue
			}
			switch err := interruptThread(threadID); {
			case err == nil:
				tracees = append(tracees, threadID)
			case !hasExited(threadID) && !isTracedByThisProcess(threadID): // A thread can have only one tracer.
				if freezeErr := freezer.FreezeProcess(threadID, startTime.Add(freezeTimeout)); freezeErr != nil {
					stopErr = fmt.Errorf("trace thread %d: %w, and %w", threadID, err, freezeErr)
				}
			}
		}
		if isComplete {
			return allTracees, stopErr, nil
		}
		err := waitForStops(tracees, startTime)
		for _, threadID := range tracees {
			restartSystemCall(threadID, sleepers.isServer(threadID))
		}
		if allTracees = append(allTracees, tracees...); err != nil {
			return allTracees, stopErr, err
		}
	}
}

func hasSameExecutable(firstID, secondID int) bool {
	first, firstErr := os.Stat(fmt.Sprint("/proc/", firstID, "/exe"))
	second, secondErr := os.Stat(fmt.Sprint("/proc/", secondID, "/exe"))
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func interruptThread(threadID int) error {
	if err := unix.PtraceSeize(threadID); err != nil {
		return err
	}
	return unix.PtraceInterrupt(threadID)
}

// isTracedByThisProcess is true for a thread in completeTransfers, which runs none of its own code.
func isTracedByThisProcess(threadID int) bool {
	tracerID, _ := strconv.Atoi(readProcFields(fmt.Sprint(threadID, "/status"))["TracerPid"]) // Tgkill refuses 0.
	return unix.Tgkill(os.Getpid(), tracerID, 0) == nil
}

func hasExited(threadID int) bool { return strings.ContainsRune("ZX", readThreadState(threadID)) }

// readThreadState returns the third field of stat, or X for a thread that is gone.
func readThreadState(threadID int) rune {
	stat, _ := os.ReadFile(fmt.Sprint("/proc/", threadID, "/task/", threadID, "/stat"))
	if fields := trimCommandName(string(stat)); len(fields) > 1 {
		return rune(fields[1])
	}
	return 'X'
}

func waitForStops(threadIDs []int, startTime time.Time) error {
	for {
		elapsed := time.Since(startTime)
		if elapsed > freezeTimeout {
			return errors.New("the programs of the sandbox do not stop")
		}
		if len(threadIDs) == 0 {
			return nil
		}
		if state := readThreadState(threadIDs[0]); strings.ContainsRune("tTZX", state) || state == 'D' && elapsed > vforkTimeout {
			threadIDs = threadIDs[1:]
		} else {
			time.Sleep(freezePollInterval)
		}
	}
}

// listDescendantThreads returns host ids, without the threads of pid itself.
func listDescendantThreads(pid int) (threadIDs []int) {
	for pending := []string{strconv.Itoa(pid)}; len(pending) > 0; pending = pending[1:] {
		directories, _ := filepath.Glob("/proc/" + pending[0] + "/task/*") // the pattern is well-formed
		for _, directory := range directories {
			children, _ := os.ReadFile(directory + "/children") // the thread may have exited
			pending = append(pending, strings.Fields(string(children))...)
			if threadID, err := strconv.Atoi(filepath.Base(directory)); err == nil && pending[0] != strconv.Itoa(pid) {
				threadIDs = append(threadIDs, threadID)
			}
		}
	}
	return threadIDs
}
