# The shell decoy: exact replies with typed volatile ranges

## Problem

A handoff needs the full machine to reproduce every reply that the attacker has seen. Recorded
replies cannot do that, because attackers combine commands: `free -m | grep Mem | awk '{print $2, $3}'`
prints one fixed number and one volatile number, and no pattern on the output can tell which is which.

## Design

Only this design was built; the alternatives were rejected by reasoning.

- **Strings carry their fields.** Each value is a string with typed ranges, and every slice and
  concatenation keeps them. A range that is cut, hashed or counted disappears, so derived data is
  compared exactly. This rules out the interpreter of `mvdan.cc/sh`; only its parser is used.
- **Processes are coroutines** under one lock per session. Pipes stream, `sleep` blocks and `ps` sees
  the other stages, and a reply is normally complete before it can be read, so the unsupported
  flag reaches its first byte. Running stages one after another would give none of the first three.
- **Programs are reimplemented, and facts are recorded.** Learning then compares the two on the actual
  machine, and whatever differs escalates.
- **Large files keep a summary.** 300 uploads of 50 MB would take 15 GB. Past a shared quota a file
  keeps its size, line count, running SHA-256 and first bytes.

On a 32-core AMD EPYC VM at a load average over 200, `uname -a` took 0.14 ms, the pipeline above
0.38 ms, and an idle terminal 21 kB (`go test ./internal/decoy/shell -run xx -bench .`).

## Differential test

Seeded sessions of 100 generated lines go to the emulator and to real bash in the sandbox, as exec
channels and in a pty, and the handoff verifier compares them. A session ends at its first
unsupported line.

| Run | Matched | Unsupported | What diverged |
|---|---|---|---|
| 40 sessions | 2,245 | 22 | gawk's error prefix, the width of `ps` on a narrow terminal, the order of `grep -c` and its error |
| 300 sessions and the fixed cases | 28,025 | 67 | `cp` with a repeated source, a program that reads its own output |
| 600 sessions | 53,754 | 118 | `tail -n +N` after a read error, set-id bits after a write, quote alignment in `ls` |
| 600 sessions and the fixed cases | 55,315 | 135 | One session, below |

In exec session 284 a file was empty in the sandbox and had one line in the emulator. Three reruns
of that seed passed. The session has `ls ../w/a | head | tail >>a`, whose first stage races with the
creation of `a` on a real machine; the generator does not exclude that.
The unsupported lines that were inspected read their own output, copy one name twice, or
make `rm` ask a question.

## Wrong guesses

- **Echo depends only on the keys.** Readline draws a wrap as `" \r"` for single keys, as a repeated
  character for a batch, and as nothing for a batch in UTF-8. After a prompt with escape sequences it
  sometimes clears the row first. No rule for that was found, so such a prompt is unsupported.
- **One failed check is evidence.** `w` names the shell instead of itself when both start in the same
  10 ms tick, which once put `w` on the unsupported list. A divergence now has to repeat, and the
  sandbox lets that tick pass before a replayed `w`.
- **Process states are constant.** Under `nice`, `ps` shows `RN`. The check caught it, and unsupported
  lines rose to 420. The niceness is now recorded.
- **An sshd host looks like the sandbox.** With OpenSSH in the sandbox, 149 of 158 checks passed, and
  157 once its per-connection processes were modelled. Against a plain sshd with Debian's default user
  prompt, 122 pass: the rest are that prompt, `w` and `env`.

## Rules in detail

Each change of a file, an account or a login record enters the [visit's log](../docs/visits.md) before the reply that shows it. A later emulator has the first 64 KiB of each file, and the size,
line count and SHA-256 of a larger one. A write beyond the log's quota escalates, or else fails with `No space left on device`.

| Unsupported beyond | Value |
|---|---|
| Stored contents | 512 KiB a session, and up to 64 MiB from a shared 256 MiB. A larger file keeps its size, line count, SHA-256 and first 32 KiB |
| Files | 8,192 and 1,000 MiB; for a write to `/dev/shm`, 4,000 and 60 MiB; to `/run`, 3,000 and 48 MiB |
| Path of a changed file | 4,095 bytes |
| Processes | 128 |
| Work for one input | 512 MiB, or about 32,000 commands, or 2 s |
| Memory of running commands | 1 MiB a session, and up to 32 MiB from a shared 256 MiB |
| Nesting | 256 statements or operators; 64 directories |
| Regular expression | 1,024 bytes, 32 groups, and 4,096 instructions with its repetitions expanded |
| Command line | 8,192 punctuation characters |
| Variables | 4,096 and 2 MiB |
