package full

import (
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox/cgroup"
)

func requireController(t *testing.T, name string) {
	testenv.Require(t, slices.Contains(cgroup.Prepare(), name), "the test needs a delegated cgroup with the controller "+name)
}

// No scan can see these pipes. The program is smaller than process 1, which must survive.
func TestCgroupBoundsPipesInMessages(t *testing.T) {
	requireHostRoot(t)
	requireController(t, "memory")
	client := logIn(t, startMachine(t, Options{Limits: Limits{MemoryBytes: 16 << 20, DiskBytes: 4 << 20}}), "root")
	client.expectOutput(`echo kept >/tmp/a; head -c 63M /dev/zero >/dev/shm/a; head -c 49M /dev/zero >/run/a; head -c 9M /dev/zero >/dev/a`, "")
	expectMatch(t, client.runCommand(`ulimit -n 4096; python3 -c 'import os, socket
sender, receiver = socket.socketpair()
for _ in range(9):
    pipes = [os.pipe() for _ in range(100)]
    socket.send_fds(sender, [b"x"], [reader for reader, _ in pipes])
    for reader, writer in pipes:
        os.write(writer, bytes(65536)), os.close(writer), os.close(reader)'; echo $?`), "^137\n")
	client.expectOutput("cat /tmp/a /proc/self/oom_score_adj; grep -vc ':/$' /proc/self/cgroup", "kept\n1000\n0\n")
}

// RLIMIT_NPROC applies to each user id.
func TestCgroupBoundsTheProcessesOfAllUsers(t *testing.T) {
	requireHostRoot(t)
	requireController(t, "pids")
	client := logIn(t, startMachine(t, Options{Limits: Limits{ProcessCount: 64}}), "root")
	client.expectOutput(`perl -MPOSIX -e 'for $id (1 .. 200) { pipe R, W; defined($pid = fork) or print($!), exit;
		$pid or setuid(2000 + $id), close(W), close(STDOUT), close(STDERR), sleep(600), exit; close W; <R> }'`, "Resource temporarily unavailable")
}
