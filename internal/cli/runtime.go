package cli

import (
	"os"
	"runtime"
	"syscall"
	"time"
)

// heapHeadroom is how much a process on the data path may allocate between two
// garbage collections, in addition to the size of its live heap.
const heapHeadroom = 256 << 20

// reserveHeapHeadroom makes collections rare in a process that relays many bytes
// with a small live heap. An operator's GOGC or GOMEMLIMIT replaces it.
func reserveHeapHeadroom() (release func()) {
	// ballast counts as live heap but is never touched, so it takes no memory.
	var ballast []byte
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		ballast = make([]byte, heapHeadroom)
	}
	return func() { runtime.KeepAlive(ballast) }
}

// raiseSessionPriority lets the process run ahead of sandboxes, each of which has
// a session and so a scheduler group of its own. It needs CAP_SYS_NICE, and leaves
// the session of a terminal alone.
func raiseSessionPriority() {
	if terminal, err := os.Open("/dev/tty"); err == nil {
		terminal.Close()
		return
	}
	_ = os.WriteFile("/proc/self/autogroup", []byte("-10"), 0) // The kernel may lack autogroups.
}

// relaxTimers lets the kernel delay the process's timers. While any thread is in
// a disk sync, the runtime's monitor thread otherwise wakes every 20 µs.
func relaxTimers() {
	const timerSlack = 500 * time.Microsecond
	// It fails only in a cgo build, which then uses more CPU.
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
