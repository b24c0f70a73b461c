package intercept

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
)

// interceptSharedMemory returns the listener of a filter on the calling thread and its children.
func interceptSharedMemory(t *testing.T) int {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_SHMGET, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	testenv.RequireNoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})))
	if errno != 0 {
		t.Fatal(errno)
	}
	return int(listener)
}

// sendPreemptionSignals does to this process's threads what Go's scheduler does under load.
func sendPreemptionSignals(ctx context.Context) {
	for ctx.Err() == nil {
		threads, _ := os.ReadDir("/proc/self/task")
		for range 100 {
			for _, thread := range threads {
				threadID, _ := strconv.Atoi(thread.Name())
				_ = unix.Tgkill(os.Getpid(), threadID, unix.SIGURG) // The thread may have exited.
			}
		}
	}
}

func TestCallsAreAnsweredDespiteSignals(t *testing.T) {
	perl := testenv.RequireProgram(t, "perl")
	runtime.LockOSThread() // The thread and its filter end with the test.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testenv.RequireNoError(t, new(Handler).Start(ctx, interceptSharedMemory(t)))
	go sendPreemptionSignals(ctx)
	// Four processes make an invalid call for one to two seconds.
	script := fmt.Sprintf("fork; fork; syscall(%d, 0, 0, 0) while time < $^T + 2; 1 while wait > 0", unix.SYS_SHMGET)
	if err := exec.CommandContext(ctx, perl, "-e", script).Run(); err != nil {
		t.Errorf("a call was not answered: %v", err)
	}
}
