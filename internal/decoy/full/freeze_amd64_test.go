package full

import (
	"errors"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
)

// stopPerl does what a snapshot does to a program that has woken during an earlier one.
func stopPerl(t *testing.T, slot decoy.Slot) {
	t.Helper()
	err := sandbox.ErrWoken
	for errors.Is(err, sandbox.ErrWoken) {
		err = slot.(*sandboxSlot).sandbox.RunFrozen(t.Context(), []string{"perl"}, func() error { return nil })
	}
	testenv.RequireNoError(t, err)
}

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
		stopPerl(t, slot)
		waitForCall()
		client.expectOutput("kill -USR2 $(</tmp/pid); until [ -s /tmp/result ]; do sleep 0.01; done; cat /tmp/result", "signal, Interrupted system call")
	}
}

// Each program transfers $data through the blocking socket W or the pipe P. Its peer moves one byte, and the others once /tmp/resume exists.
// Without a signal's handler, write(2) and recv(2) return the whole count.
func TestSnapshotShortensNoBlockedTransfer(t *testing.T) {
	t.Parallel()
	const (
		prologue = `$| = 1; $data = join "", 1 .. 200000; $size = length $data; socketpair(R, W, 1, 1, 0); pipe(Q, P);
			$vector = pack "(pQ)2", $data, 9, $rest = substr($data, 9), $size - 9; $SIG{USR1} = sub { print "signal " }; $SIG{USR2} = "IGNORE";
			sub pause { system "touch /tmp/paused; until [ -e /tmp/resume ]; do sleep 0.01; done" }
			sub start_reader { return if fork; close W; close P; sysread $_[0], $read, 1; pause; 1 while sysread $_[0], $read, 1e6, length $read;
				print $read eq $data ? "whole" : index($data, $read) ? "damaged" : "prefix"; exit }
			sub start_writer { return if fork; syswrite W, $data, 1; pause; syswrite W, $data, $size, 1; print "whole"; exit }`
		epilogue = `; open RESULT, ">/tmp/count"; close W; close P; wait; print RESULT $count == $size ? " all" : $count > 0 ? " some" : " $!"`
		// The second signal is ignored by default.
		ignoredSignals = "kill -USR2 $(</tmp/pid); kill -WINCH $(</tmp/pid)"
	)
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	for _, c := range []struct{ number, call, command, expected string }{
		{"1", "start_reader *Q; $count = syswrite P, $data", ignoredSignals, "whole all"},
		{"1", "start_reader *R; $count = syswrite W, $data", ignoredSignals, "whole all"},
		{"20", "start_reader *Q; $count = syscall 20, fileno P, $vector, 2", "true", "whole all"},
		{"44", "start_reader *R; $count = send W, $data, 0", "true", "whole all"},
		{"46", `start_reader *R; $count = syscall 46, fileno W, $header = pack("x16 P Q x24", $vector, 2), 0`, "true", "whole all"},
		{"45", "start_writer; recv R, $read, $size, 256; $count = $read eq $data && $size", "true", "whole all"},
		{"1", "start_reader *Q; $count = syswrite P, $data", "kill -USR1 $(</tmp/pid); until [ -s /tmp/result ]; do sleep 0.01; done", "signal prefix some"},
		{"1", "start_reader *Q; $count = syswrite P, $data", "kill -KILL $(</tmp/pid); while [ -e /proc/$(</tmp/pid) ]; do sleep 0.01; done; echo -n ' killed' >/tmp/count", "prefix killed"},
	} {
		client.runCommand("rm -f /tmp/{paused,resume,count}; perl -e '" + prologue + c.call + epilogue + "' &>/tmp/result </dev/null & echo $! >/tmp/pid")
		testenv.WaitUntil(t, "the program is in the call "+c.number, func() bool {
			return client.runCommand("[ -e /tmp/paused ] && grep -q '^"+c.number+" ' /proc/$(</tmp/pid)/syscall && echo yes") == "yes\n"
		})
		stopPerl(t, slot)
		stopPerl(t, slot)
		client.expectOutput(c.command+"; touch /tmp/resume; while pgrep -x perl >/dev/null; do sleep 0.01; done; cat /tmp/{result,count}", c.expected)
	}
}
