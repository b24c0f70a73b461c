package shell_test

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/shell"
)

func readCPUTime(t *testing.T) time.Duration {
	var usage unix.Timespec
	testenv.RequireNoError(t, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &usage))
	return time.Duration(usage.Nano())
}

// It measures CPU time, which the machine's load does not change.
func TestBusySessionsDoNotStallAnother(t *testing.T) {
	const busyCount, commandCount = 100, 10
	// The runtime alone lets each busy session run for 10 ms first.
	const cpuTimeLimit = commandCount * busyCount * 2 * time.Millisecond
	open := getFixture(t).emulator.Open
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var isStopped atomic.Bool
	var started, busy sync.WaitGroup
	started.Add(1)
	for range busyCount {
		client := openClient(t, open, newBinding("root"))
		busy.Go(func() {
			for started.Wait(); !isStopped.Load(); {
				client.RunCommand(strings.Repeat("ls -l /etc > /dev/null; ", 50))
			}
		})
	}
	client := openClient(t, open, newBinding("root"))
	started.Done()
	var cpuTime time.Duration
	for range commandCount {
		startTime := readCPUTime(t)
		runtime.Gosched() // as a goroutine that the network has woken
		if reply := client.RunCommand("echo ok"); reply.GetText(shell.KindData) != "ok\n" {
			t.Errorf("the reply is %+v", reply)
		}
		cpuTime += readCPUTime(t) - startTime
	}
	isStopped.Store(true)
	busy.Wait()
	t.Logf("%d commands waited for %s of CPU time", commandCount, cpuTime)
	if cpuTime > cpuTimeLimit {
		t.Errorf("expected at most %s", cpuTimeLimit)
	}
}
