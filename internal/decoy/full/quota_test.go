package full

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox"
)

func TestOutputOfAHostScriptIsBounded(t *testing.T) {
	box := acquireSlot(t, startMachine(t, Options{}), newBinding("ssh", "root")).(*sandboxSlot).sandbox
	const script = `head -c 8M /dev/zero >&2 || echo stderr; fallocate -n -l 8M /dev/stderr || echo fallocate; yes | head -c 8M`
	output, err := box.ReadOutput(t.Context(), sandbox.Command{Script: script, User: "root"}, 4096)
	testenv.RequireNoError(t, err)
	if expected := "stderr\nfallocate\ny\n"; len(output) != 4096 || string(output[:len(expected)]) != expected {
		t.Errorf("the output has %d bytes and starts with %.30q, expected 4096 and %q", len(output), output, expected)
	}
}

func TestSharedPagesCountOnceTowardTheMemoryLimit(t *testing.T) {
	client := logIn(t, startMachine(t, Options{Limits: Limits{MemoryBytes: 128 << 20}}), "root")
	// The first child exceeds the limit by itself, so its death shows that a scan has run.
	client.expectOutput(`perl -e '$_ = "x"; $_ x= 20e6; pipe R, W; for $i (1 .. 12) { fork or close(W), <R>, exit }
		unless ($pid = fork) { $y = "y"; $y x= 200e6; sleep 600 } waitpid $pid, 0; print $?; close W; $sum += $? while wait > 0; print " $sum"'`, "9 0")
}

func TestLockOnAProcFileStaysInItsSlot(t *testing.T) {
	machine := startMachine(t, Options{})
	holder, other := logIn(t, machine, "root"), logIn(t, machine, "root")
	holder.expectOutput("exec 3</proc/uptime; flock 3; sleep 600 &>/dev/null & flock -n /proc/uptime true; echo $?", "1\n")
	other.expectOutput("flock -n /proc/uptime true; echo $?", "0\n")
}
