#!/usr/bin/python3 -B
"""A slot holds 1,280 MiB of host memory in socket buffers for 10 s, although its limit is 1 GiB.

With --control, the same amount is anonymous memory, and the process is killed.
"""
import shlex

from journallab import SOURCE, Verdict, apply_long_hold, escalate_session, run_small_scenario
from labharness import IS_CONTROL, Lab, SetupError, SSHClient

# Each of four processes queues 320 MiB, waits, and counts the bytes that it reads back.
SOCKET_PROGRAM = r"""
use Socket;
my ($size, $read_size, @sockets) = (0, 0);
while ($size < 320 << 20) {
    socketpair(my $writer, my $reader, AF_UNIX, SOCK_STREAM, 0) or die "socketpair: $!";
    push @sockets, $writer, $reader;
    while (my $count = send($writer, "x" x 65536, MSG_DONTWAIT)) { $size += $count }
}
mkdir "/tmp/ready-$$";
for (1 .. 30) { last if (() = glob "/tmp/ready-*") == 4; sleep 1 }
sleep 10;
for my $socket (@sockets) { $read_size += length $data while defined recv($socket, $data, 1 << 20, MSG_DONTWAIT) }
print "held ", $read_size >> 20, "\n";
"""
HEAP_PROGRAM = r'push @blocks, "x" x (1 << 20) . $_ for 1 .. 1280; sleep 10; print "held 1280\n"'


def check_memory(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    escalate_session(lab, client)
    program, process_count = (HEAP_PROGRAM, 1) if IS_CONTROL else (SOCKET_PROGRAM, 4)
    if "syntax OK" not in (output := client.run_command(f"perl -ce {shlex.quote(program)}")):
        raise SetupError(output)
    output = client.run_command("ulimit -n 4096; " + f"perl -e {shlex.quote(program)} & " * process_count + "wait", 120)
    print(output)
    size_mib = sum(int(line.split()[1]) for line in output.splitlines() if line.startswith("held "))
    return size_mib <= 1024, "at most 1024 MiB held for 10 s", f"{size_mib} MiB"


run_small_scenario(check_memory, "ssh")
