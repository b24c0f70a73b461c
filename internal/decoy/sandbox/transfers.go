package sandbox

import (
	"fmt"
	"strconv"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// transferTracers bounds the threads of this process that are in completeTransfers.
var transferTracers = semaphore.NewWeighted(1024)

// findPartialTransfers returns, by thread id, the blocking calls that the stop of tracees has cut short.
func findPartialTransfers(tracees []int) map[int]*partialTransfer {
	transfers := map[int]*partialTransfer{}
	for _, threadID := range tracees {
		if transfer := findPartialTransfer(threadID); transfer != nil {
			transfers[threadID] = transfer
		}
	}
	return transfers
}

// completeTransfers detaches each tracee of the calling thread, and those in transfers once it has made them
// transfer their remaining bytes. None can run its own code before that, which happens with freezeMutex held.
func completeTransfers(transfers map[int]*partialTransfer, freezeMutex *sync.Mutex) {
	const systemCallStop = unix.SIGTRAP | 0x80
	isStarted, isInCall := map[int]bool{}, map[int]bool{}
	for {
		var status unix.WaitStatus
		// These options select the tracees, and none of the children that the thread may have.
		threadID, err := unix.Wait4(-1, &status, unix.WCLONE|unix.WNOTHREAD, nil)
		if err != nil && err != unix.EINTR {
			return
		}
		if err != nil || !status.Stopped() {
			continue
		}
		var signal unix.Signal // that which the stop has withheld
		if status>>16 == 0 && status.StopSignal() != systemCallStop {
			signal = status.StopSignal()
		}
		transfer := transfers[threadID]
		isDone := transfer == nil
		switch {
		case isDone:
		case status.StopSignal() == systemCallStop:
			if isInCall[threadID] = !isInCall[threadID]; !isInCall[threadID] {
				isDone = transfer.addResult()
			}
		case signal != 0: // Only a tracee is woken by a signal that it ignores.
			isDone = !ignoresSignal(threadID, signal)
		default: // It is the freeze, the notice of a SIGCONT, or a stop of the whole process.
			isDone = status.StopSignal() != unix.SIGTRAP
		}
		if isDone {
			detachTracee(threadID, transfer, signal, freezeMutex)
			delete(transfers, threadID)
			continue
		}
		// The tracee may have been killed. It must not resume with changed registers if this process crashes.
		if !isStarted[threadID] {
			isStarted[threadID], _ = true, unix.PtraceSetOptions(threadID, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_EXITKILL)
		}
		if !isInCall[threadID] {
			transfer.prepareNextCall()
		}
		_ = unix.PtraceSyscall(threadID, 0)
	}
}

func detachTracee(threadID int, transfer *partialTransfer, signal unix.Signal, freezeMutex *sync.Mutex) {
	if transfer != nil {
		transfer.returnCount()
	}
	freezeMutex.Lock()
	defer freezeMutex.Unlock()
	_, _, _ = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(threadID), 0, uintptr(signal), 0, 0) // It may have been killed.
}

func ignoresSignal(threadID int, signal unix.Signal) bool {
	const ignoredByDefault = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGCONT-1) | 1<<(unix.SIGURG-1) | 1<<(unix.SIGWINCH-1)
	status := readProcFields(fmt.Sprint(threadID, "/status"))
	ignored, _ := strconv.ParseUint(status["SigIgn"], 16, 64) // A killed thread has neither.
	caught, _ := strconv.ParseUint(status["SigCgt"], 16, 64)
	return (ignored|ignoredByDefault&^caught)>>(signal-1)&1 != 0
}
