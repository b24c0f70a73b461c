# Applying deltas to full machines, and the state check

## Problem

A visit's writes on emulators are stored as deltas. A full machine must start from them, and a handoff must not promote a
machine whose replay has given other files than the emulator confirmed: verified replies miss every silent write. Deltas come
from untrusted decoys, and the check is on the trigger's path, which may take 20 ms in all.

## Where a sandbox's deltas are decoded

| Option | Assessment |
|---|---|
| The decoy host, through `/proc/PID/root` | Parallel hashing is easy. But that process is the host's root and serves all slots, a rename of a large tree costs all of them, and without root it cannot read a file of mode 0. |
| **The guest** | A delta can exhaust only its slot. The guest has more capabilities than the attacker, so each path is opened with `RESOLVE_BENEATH`, `NO_SYMLINKS` and `NO_XDEV` below one of four writable mounts. Its binary grew by 4%. |

A login now waits for the first ordinary input, because the deltas before it create the visit's earlier accounts, which decide its user id.
A real sshd still logs `root` in at once. The first version forgot that a second connection could arrive before that input; an existing test found it.

## The comparison

| Option | Assessment |
|---|---|
| Apply the expected deltas to a second overlay, and compare the trees | Exact, but it needs the payloads and twice the memory. Not built. |
| Compare every expected file at the check | CRC-32 of 50 MB and four system calls for each of 2,000 files would be on the trigger's path. |
| **Compare a file before the next command, and remember its attributes** | The check only walks the writable layers. |

A file that matches gets the emulator's times, to the nanosecond, so any later write changes its fingerprint. A file with a
volatile value gets the emulator's content at the same moment, which replaces the stored files of barriers and now also works under a real sshd.
The change time is not in the fingerprint: the restoring of a late replay's access times changes it, and before Linux 6.13 it has only the timer's resolution.

A large file is read while it grows, and a prefix is read again only if the whole does not match, or if the file changed without an expected delta.
So the check misses a wrong write into the part that has been read, if an expected write to that file follows it.

Unexpected changes are found against a baseline from just before the first program, which thus includes the identity files, the applied deltas and sshd's login.
A threshold on change times would have needed no baseline, but the binding and the first command share a timer tick.

The check waits for the programs with the existing barrier. It is a wrapper around the session, so one implementation serves the guest's shell and sshd.
A shell's directory is matched against those of all session leaders, since only sshd knows which process belongs to a channel.

## Cost

`BenchmarkStateCheck` and `BenchmarkApplyDeltas`, on a 32-core AMD EPYC VM that other tests shared (load average 39 to 90). Each range covers the means of
six or seven runs of five. No idle machine was measured.

| Work | Time |
|---|---|
| A check without writes | 1.2 to 2.9 ms |
| A check after 2,000 commands that each create a file | 6.1 to 9.7 ms |
| A check after a 50 MB upload | 5.1 to 10.7 ms |
| Applying 2,000 small files, with the slot's acquisition | 182 to 270 ms |
| Applying 50 MB, likewise | 139 to 390 ms |

A follower that replays one command, baseline and reset included, took 8.9, 8.4 and 8.5 ms of CPU, against 8.7, 8.3 and 8.1 ms on 8d213c5 in alternating runs.

The walk still costs about 2 µs for each changed file. The first integration checked after every writing command, which made a terminal line take 2.2 ms instead of 0.6 ms, and 5.8 ms
with 2,000 files. A follower that lags now gets only the last check. inotify would avoid the walk, but slots without root would share 128 instances; it was not built.

## External machines

They have no guest, and their agent is trusted.

| Option | Assessment |
|---|---|
| With external machines, each write escalates | No new code. But a write would take a whole VM, and fail while none is free, which 8d213c5 did not. |
| Upload the guest and run it there | The same check as in a slot. It needs the same architecture, an executable directory and 2.5 MB for each visit. |
| A confined child of the agent decodes | No stored overhead, and it works for deltas from before the machine was configured. It is still a trusted node that unpacks. |
| **The emulator adds a rendering to each delta** | The agent forwards bytes, as it does an attacker's. |

For Modbus and S7comm the rendering is the request, with its handshake and the expected reply. For the shell it is a line of calls to a short script. Payloads are not
repeated: they follow the line on standard input. The script runs as the delta's user on a connection of its own, as the copy of 8d213c5 did.
The first 64 KiB of a file are stored twice.

A check there costs a login and up to five programs for each file, so it runs only after a signal key, a signal, or commands that overlapped. It compares existence, size and,
up to 1 MiB, the CRC-32 from gzip's trailer. It cannot find unexpected files. Other replays are trusted after their replies, as on 8d213c5.

## Modbus and S7comm

A delta is one range of a named area, and the same code keeps the expected memory for emulators and servers. The S7 clock and operating mode need no delta:
the emulator escalates both, and the slot's archive holds them. A write that changes nothing still has its delta, since the emulator may lack another connection's write.
