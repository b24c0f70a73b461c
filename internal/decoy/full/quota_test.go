package full

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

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

// Each program fills its buffers with more than the limit, and waits to be killed.
func TestBuffersCountTowardTheMemoryLimit(t *testing.T) {
	machine := startMachine(t, Options{Limits: Limits{MemoryBytes: 32 << 20}})
	const pair, fill = `socketpair(my $w, my $r, AF_UNIX, SOCK_STREAM, 0); `, `$w->blocking(0); 1 while syswrite $w, "x" x 65536; `
	for name, loop := range map[string]string{
		"socket pairs":   `1 .. 200) {` + pair + fill + `push @all, $w, $r`,
		"closed writers": `1 .. 200) {` + pair + fill + `push @all, $r`,
		"datagrams":      `1 .. 200) {` + strings.Replace(pair, "STREAM", "DGRAM", 1) + fill + `push @all, $w, $r`,
		"pipes":          `1 .. 1000) { pipe(my $r, my $w); ` + fill + `push @all, $w, $r`,
		"TCP": `1 .. 60) { $l //= IO::Socket::INET->new(Listen => 1, LocalAddr => "127.0.0.1:7777"); my $w = IO::Socket::INET->new("127.0.0.1:7777"); ` +
			fill + `push @all, $w, scalar $l->accept`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectMatch(t, logIn(t, machine, "root").runCommand(`ulimit -n 4096; perl -MIO::Socket -e 'for (`+loop+` } sleep 30'; echo $?`), "^137\n")
		})
	}
}

// The name excludes it from the tests without root, where a machine may be unable to enter a slot's network namespace.
func TestBuffersOfEmptyUnixSocketsAreNotCharged(t *testing.T) {
	client := logIn(t, startMachine(t, Options{Limits: Limits{MemoryBytes: 64 << 20}}), "root")
	// The child exceeds the limit by itself, so its death shows that a scan has run.
	client.expectOutput(`ulimit -n 4096; perl -MSocket -e 'for $type ((SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET) x 300) {
		socketpair(my $w, my $r, AF_UNIX, $type, 0) or die; syswrite $w, "x"; push @all, $w, $r }
		unless ($pid = fork) { @all = (); $y = "y"; $y x= 100e6; sleep 600 } waitpid $pid, 0; print $?'`, "9")
}

func TestRootCanRaiseTheDescriptorLimit(t *testing.T) {
	var inherited unix.Rlimit
	testenv.RequireNoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &inherited))
	limit := fmt.Sprintln(min(inherited.Max, 1<<20))
	logIn(t, startMachine(t, Options{}), "root").expectOutput("ulimit -n; ulimit -n "+limit+"ulimit -n", "1024\n"+limit)
}
