# triage-1: a script is not recorded if it is overwritten within a second

State: fixed, except for a sourced script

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
| `FAN_OPEN_PERM` on the mounts, with an ignore mark for each unchanged file | Not built, but see the attempt below. It would also cover `source`, but each first open of any file would wait for the host, as in `grep -r` |

**Remains.** `. ./a; > a` starts no program, so that version is neither recorded nor counted.

**Failed attempt** (bdb81d79, undone). With `FAN_ACCESS_PERM` on a shell's mounts, and an ignore mark that a write clears, the first read of each version waited for the recorder. That recorded all sourced scripts of the tests, at no cost that `BenchmarkRecording` showed. A tester (a model) then found:

- The kernel skips such an ignore mark while a file is open for writing, so each read of it took 370 to 630 µs instead of 3.
- The event opens the file, which breaks a write lease: the reader got `SIGIO` and `EPERM`. Any permission event does that, so `FAN_OPEN_PERM` would too.
- Its third fanotify group let 42 hosts, instead of 64, exhaust a user's 128.

Left to try: a seccomp notification for a shell's `openat`, which opens nothing; or reading the pending small files at each `execve`, which covers a sourced script that starts a program.

**Cost.** Up to 17 path lookups for each recorded program; see [the recording's cost](../recording.md#cost).

**Tests.** `TestOverwrittenScriptsAreRecorded`, `TestReadsOfAGrowingFileAddNoVersions`, and `TestKnownIssueOfASourcedScriptThatIsOverwritten` for the remainder.
