package full

import (
	"testing"

	"decoysplice/internal/base/testenv"
)

// The numbers are those of read, with SO_RCVTIMEO, and of epoll_wait. Only a signal with a handler may interrupt either.
func TestSnapshotInterruptsNoSystemCall(t *testing.T) {
	t.Parallel()
	const program = `socketpair(A, B, 1, 1, 0); setsockopt(A, 1, 20, pack("qq", 999, 0)); $SIG{USR2} = sub { print "signal, " };
		$events = "x" x 12; $ARGV[0] ? syscall(232, syscall(291, 0), $events, 1, -1) : sysread(A, $byte, 1); $error = "$!"; print $error`
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	for _, number := range []string{"0", "232"} {
		client.runCommand("perl -e '" + program + "' " + number + " &>/tmp/result </dev/null & echo $! >/tmp/pid")
		waitForCall := func() {
			testenv.WaitUntil(t, "the program has exited or is in the call "+number, func() bool {
				return client.runCommand("[ -s /tmp/result ] || grep -q '^"+number+" ' /proc/$(</tmp/pid)/syscall && echo yes") == "yes\n"
			})
		}
		waitForCall()
		takeSnapshot(t, slot)
		stopAllThreads(t, slot)
		waitForCall()
		client.expectOutput("kill -USR2 $(</tmp/pid); until [ -s /tmp/result ]; do sleep 0.01; done; cat /tmp/result", "signal, Interrupted system call")
	}
}
