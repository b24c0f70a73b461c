# triage-1: a script is not recorded if it is overwritten within a second

State: fixed

Found by an independent tester (a model). After `echo ... > a; sh a; > a`, no payload, export or count had the script.

**Cause.** The recorder reads a written file a second after its close, and read only an executable earlier.

**Fix.** While a thread waits in `execve`, the recorder also reads each changed file that is its standard input or one of its first 16 arguments. An interpreter's first file counts as having run, unless its program is on the command line.
Any other, up to 64 KiB, are provisional: they are reported only if the file has lost that content a second later, within the path's 8 versions. That covers `cat a | sh` and a renamed shell.
A version whose change time is in the current clock tick is read again, since another write could keep that time. A version that exceeds the 16 MiB of a second is reported by name and size, or counted.

| Option | Result |
|---|---|
| Report every named file at once | Rejected by reading: `chmod +x a` would record the mode before the change, and `tail log` in a loop would use up the visit's 2,000 versions |
| Take every file of an interpreter for a script | Built first. A tester (a model) showed that `perl -ne ... list` in a loop over a growing file of 1.3 MB then used the visit's 64 MiB in 7 s |
| Read each file at its close event | The event is asynchronous, so the next truncation can precede the read |
| `FAN_OPEN_PERM` on the mounts, with an ignore mark for each unchanged file | Built later for reads; see below. It also covers `source`, but each first read of any file waits for the host, as in `grep -r` |

**Sourced scripts.** `. ./a; > a` starts no program. In a slot with a shell, the first read of each version of a file now waits for the recorder (`FAN_ACCESS_PERM`, with an ignore mark that a write clears). If the reader is a shell, and the file is not its standard input, the recorder reads it first.
Marking only some directories was rejected: `mkdir x; cd x` then outruns the mark. `/dev` is not watched, because an event opens its file, and fails the read if that is `/dev/tty`.
A version that another program has read, without naming it, is not seen again when a shell sources it. A process that holds a write lease on a file can get an error from its first read (by reading).
`BenchmarkRecording` took 113, 122 and 122 ms of CPU a slot before, and 123, 113 and 144 ms after, on six cores of a busy machine.

**Cost.** Up to 17 path lookups for each recorded program; see [the recording's cost](../recording.md#cost).

**Tests.** `TestOverwrittenScriptsAreRecorded`, `TestReadsOfAGrowingFileAddNoVersions`.
