package full

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
)

// startTracedProgram runs body in Python, after PTRACE_TRACEME. Its tracer is a parent that sleeps, or else process 1.
func startTracedProgram(client *shellClient, isDaemon bool, body string) {
	client.runCommand(fmt.Sprintf(`cat >/tmp/job.py <<'END'
import ctypes, mmap, os, time
is_daemon = %q == "true"
if os.fork():
    os._exit(0) if is_daemon else time.sleep(999)
while is_daemon and os.getppid() != 1:
    time.sleep(0.01)
assert ctypes.CDLL(None).syscall(%d, 0, 0, 0, 0) == 0
os.chdir("/root")
open("/tmp/started", "w").close()
%s
END
mkdir -p /root/{a/files,m,z}; head -c 4M /dev/zero >/root/m/data; head -c 8 /dev/zero | tee /root/a/counter >/root/z/counter
setsid python3 /tmp/job.py &>/dev/null </dev/null &
timeout 60 sh -c 'until [ -e /tmp/started ]; do sleep 0.01; done'`, fmt.Sprint(isDaemon), unix.SYS_PTRACE, body))
}

const (
	renameLoop = `while True: os.rename("a/files", "z/files"); os.rename("z/files", "a/files")`
	// mappingLoop makes no system call and changes no time. Its counters differ by at most 1.
	mappingLoop = `first, last = (memoryview(mmap.mmap(os.open(name, os.O_RDWR), 8)).cast("Q") for name in ("a/counter", "z/counter"))
while True: first[0] += 1; last[0] += 1`
	checkFiles = `cd /root; ls -d [az]/files | wc -l; difference=$(($(od -An -tu8 a/counter) - $(od -An -tu8 z/counter))); echo $((difference >> 1))`
)

func TestSnapshotOfATracedProgramIsOneInstant(t *testing.T) {
	requireHostRoot(t)
	t.Parallel()
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	for name, loop := range map[string]string{"rename": renameLoop, "shared mapping": mappingLoop} {
		for _, isDaemon := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", daemon ", isDaemon), func(t *testing.T) {
				slot := acquireSlot(t, machine, binding)
				client := openShell(t, slot, binding)
				startTracedProgram(client, isDaemon, loop)
				for range 5 {
					openShell(t, restoreSnapshot(t, machine, binding, takeSnapshot(t, slot)), binding).expectOutput(checkFiles, "1\n0\n")
				}
				client.expectOutput("pid=$(pgrep -n python3); ps -o state= -p $pid; grep -vc ':/$' /proc/$pid/cgroup", "R\n0\n")
			})
		}
	}
}

// The repetition without root has no freezer, and so gets only errors.
func TestProgramThatIsNotStoppedTearsNoSnapshot(t *testing.T) {
	t.Parallel()
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	startTracedProgram(openShell(t, slot, binding), true, mappingLoop)
	box, err := slot.(*sandboxSlot).sandbox, sandbox.ErrWoken
	for errors.Is(err, sandbox.ErrWoken) {
		err = box.RunFrozen(t.Context(), nil, func() error { return nil })
	}
	if sandbox.HasIDRanges() {
		testenv.RequireNoError(t, err)
	} else {
		expectMatch(t, fmt.Sprint(err), "a program has run in each")
	}
}

func TestProgramThatStartsAndExitsDuringASnapshotTearsIt(t *testing.T) {
	t.Parallel()
	slot := acquireSlot(t, startMachine(t, Options{}), newBinding("ssh", "root"))
	box := slot.(*sandboxSlot).sandbox
	output := wakingWriter{sync.OnceFunc(func() { // The first write is the header's, which precedes the guest's request.
		testenv.RequireNoError(t, box.Run(t.Context(), sandbox.Command{Script: "echo >/tmp/f", User: "root"}, nil))
	})}
	if err := slot.(decoy.SnapshotSlot).WriteSnapshot(t.Context(), false, output); !errors.Is(err, decoy.ErrSnapshotTorn) {
		t.Errorf("WriteSnapshot returned %v, expected ErrSnapshotTorn", err)
	}
	testenv.RequireNoError(t, writeWholeSnapshot(t, slot, func() io.Writer { return io.Discard }))
}
