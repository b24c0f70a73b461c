# Recording programs and files

## Problem

After a handoff the log had only the terminal's bytes. A script that ran and deleted a payload left nothing. At the peak most programs run in speculative replays, which must not pay for a recording.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| seccomp notifications for `execve` | A filter has one listener and is fixed before the claim, so every replayed program would wait for the host. |
| The process connector, or polling `/proc` | A short program has exited before its arguments are read. |
| A diff of the overlay at the end | Misses deleted files, and reports only after `return_ttl`. |
| Reading a VM's disk | Parses an attacker's file system on the hypervisor. |
| **fanotify marks on the slot's mounts, added at the claim** | Needs root, and does not see a new mount or a memfd, which only a whole machine allows. |

`FAN_OPEN_EXEC_PERM` holds the thread in `execve` while its arguments are read from its memory. `FAN_CLOSE_WRITE` supplies a descriptor that outlives the file's name. Scans of the upper layer, a second after the claim and at the end, add files from before the handoff and those that stay open. A whole machine's reset waits up to 10 s for that last scan.

## Cost

`go test -tags embedguest ./internal/decoy/full -run '^$' -bench Recording`, three runs on an idle 32-core AMD EPYC VM, for a slot with 32 programs and one file:

| | CPU a slot | Elapsed |
|---|---|---|
| Off | 70, 80, 71 ms | 59, 67, 59 ms |
| On | 95, 113, 97 ms | 102, 114, 103 ms, with a wait of 20 ms at the end that has since been removed |

That is 0.8 to 1 ms of CPU and about 0.7 ms of delay for each program, about ten times the guess. Each program causes a second event for its loader. Ignoring the loader would hide `ld.so ./payload`, so it stays.

The peak has 17 escalations a second, which gives 0.45 to 0.55 cores. The full hosts used about 15 cores at a third of the peak before slots were reused, so this is an estimated 1 to 3%. No run of the peak has compared it.

## Duplicates

Programs of inputs with the flag `Repeated` are dropped, and a failover's replacement skips the files of its replay. A test showed that an input sent to an already dead primary had that flag, and so was recorded nowhere. Only answered inputs have it now: an interrupted command can appear twice, since it did run twice.

## Rules in detail

An event's `cause` names the session's connection to the machine (`leg`), and counts its commands (`input`, absent if unknown). A program, and a file that it writes, belong to the command that started it or its ancestor, even after later commands or logins. A process that starts its own session belongs to the latest command.

Views show a machine's reports only once it has been promoted, so they omit a handoff's loser, and a slow machine's run of a command that the attacker saw fail. The log has both. A replay after a failover repeats none. The programs that start after a [restore](../docs/visits.md#archives) belong to the session with its `restore` event.

Before the handoff, the bundled emulator reports the files that each command has written, without programs. It includes 256 KiB of content a reply and 16 MiB a session. After 8 versions of a file, it reports one only when a later reply has not written it.

A slot reads a file within a second after it is closed, before it runs, [before a program that names it](bugs/triage-1.md), and when the visit or its host ends.

A source that is past a quarter of its host's 256 MiB leaves 128 MiB to others. The agent accepts only events about that host's own sessions.
