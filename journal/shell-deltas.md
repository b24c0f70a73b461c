# The shell emulator reports its effects

An emulator's writes used to exist only as timed keystrokes, which a slot had to replay. Each difference from bash was lost data.
The emulator now describes them as operations (`internal/decoy/statedelta`). [visit-store.md](visit-store.md) has their storage,
and [state-check.md](state-check.md) their use in a slot.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What a delta holds | The operations in their order, and then the attributes of each changed file | A difference of two trees. It loses the order of entries, which tmpfs shows, and turns a rename into a copy |
| How a file is named | Its path at the time of the operation. A path of over 4,095 bytes is refused | Inode numbers, which a slot would have to map for the files of its image |
| When it is reported | At the end of each run of the processes, for what `System.Commit` has made permanent | One for each commit: a script would wait for the owners once a statement |
| A silent upload, such as `cat > f` | Committed at each 512 KiB | Keeping it revertible to its end, which holds up to 1,000 MiB |
| Large files | The first 64 KiB in the operations, with the size, line count and SHA-256 state. The rest is payload | All bytes for each returning login. `sha256sum`, `wc` and `cp` need none |
| Comparison | CRC-32 of the whole file | SHA-256 in the slot. A forged match would harm only the forger's own visit |
| A stored time or `$RANDOM` | The whole file, which a follower takes. In a file over 64 KiB it is refused | Ranges: a value of another width moves every later byte |
| The end of a terminal | The proxy sends a hang-up and reads the last deltas | A delta for each line, which makes every terminal command wait for the owners |
| The quota | A refusal with `write error: No space left on device`, which a replay repeats with a substitute | `ENOSPC` from the system call, with each program's wording. No replay could repeat the partial effect |
| The working directory | A delta that is not stored, for the state check | Storing it, which makes `cd` a write |

No operation links files, since no emulated program does. There are no counters: PIDs follow the uptime, and `mktemp` names the session's seed.

The emulator writes `.bash_history` as bash does, with `HISTFILE`, `HISTSIZE`, `HISTFILESIZE`, `HISTCONTROL`, `HISTIGNORE` and joined lines. An operator's
machine may have settings that no persona records, so a follower takes that file instead of comparing it. `TestSavedHistoryMatchesBash` compares 22 cases with bash.

## The differential test

`TestDeltasGiveTheFilesOfARealSlot` generates visits of one to three sessions and up to three users, with commands, scripts, terminals, Ctrl-C, signals, SFTP, scp
and stdin. It drops the steps that the emulator refuses. A slot runs every session, and so does a second emulator; both must pass a state check after each step.
A fresh slot and a fresh emulator then get only the deltas. Names, modes, owners, sizes, contents and modification times must be equal.
The reference takes times, stored clocks and the history file from the deltas, so the test does not judge those.

CI runs 120 visits. `-visits 5100` runs 10,311 sessions with 67,766 steps. Two such runs had one failure each: the third error below, and then the early barrier.
After both fixes, a third run was stopped after 1,400 visits, without a failure. The runs found four errors of the emulator, all of them in 8d213c5, and none in the encoding:

- It moved a directory that the user cannot write to another parent.
- `mv` on a terminal failed where the real one first asks.
- A write kept the set-user-ID bit that an open file had been given.
- It stored `$RANDOM` in a file that was too large to restore.

One run also found a slot that answered a barrier before bash had started its command. The scheduler can keep a blocked task on its run queue, and
`/proc/PID/wchan` then shows `0` in place of the wait for an intercepted call. Such a task now counts as running. At a load average of about 270 on 32 cores,
8 of 14,239 barriers were early before, and none of 15,875 after. The state check and the order of a replay both rely on that barrier.

A second hole failed `TestStateCheckWaitsForASilentWrite` in CI. A kernel worker delivers a pty's input, so every process can be blocked while a line is pending.
The barrier now polls the pty on each process's stdin, which waits for that worker. At a load average of about 160, 20 of 1,200 barriers after a typed line were early before, and none of 4,500 after.

## Cost

Every file over 64 KiB is now hashed as it arrives; before, only one beyond the emulator's memory was. An upload of 9.8 MB by SFTP and a `cp` of it
give less than 1.02 times its size in deltas, and under 128 KiB of that is operations. The emulator copies each uploaded byte once more, into its delta.

## What remains

- A read changes an access time, but has no delta. A later connection sees the earlier time.
- The history and the login record of an open terminal are lost with its proxy, if no other takes the session over. Nothing has confirmed them.
- The message of a full disk names the program, but lacks the wording of each: `cp` says `error writing`, and bash names its builtin.
- A returning login needs a slot to read beyond the first 64 KiB of a file.

## The differential run

At f6d11a0, the differential test passed 10,312 generated sessions (`-args -visits 5100`) in 101 s.
