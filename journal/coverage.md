# Answers outside the first workload

**Problem.** The tests and `peak.yaml` use the inputs that we had in mind while writing the emulators and
the verifier. We wanted to know what other inputs give. We wrote `workloads/coverage.yaml`, typed 14
interactive scenarios through stock `ssh`, and collected new reply pairs from two real slots. All figures
are from single runs on a shared 32-core AMD EPYC VM under heavy load, so only the counts are meaningful.

| Run of `coverage.yaml` | Flagged sessions | Reported violations | Required handoffs within 1 s |
|---|---|---|---|
| First | 29 of 305 | 17 | 64% of 98 |
| After the changes below | 0 of 442 | 0 | 100% of 145 |
| The same with `--follower-debt 1h`, so that every replay is late | 0 of 440 | 0 | 95% of 143 |

## Wrong answers

| Input | What happened | Decision |
|---|---|---|
| `$RANDOM` stored in a file or exported | It changed at the handoff, or the session failed earlier, in 22 of 22 sessions | Equal at the source |
| An uploaded or typed script that names a `mktemp` directory | `No such file or directory` | Equal at the source; otherwise block the handoff |
| A pty line that names that directory, then a risky command | The emulator ignored translated lines. Every voter diverged, and a giveaway was returned in 8 sessions | The emulator runs them, and emulators share a random sequence. Votes with three decoys rose from 90% to 100% |
| `T=$(date +%s)` | `$T` became the time of the replay | Map stored times |
| `concat('id=', connection_id())`, and the same for `pg_backend_pid()` | The server's own number | Translate inside such cells |
| A cancel during a held trigger | It went to the emulator | Queue it behind the trigger |

**`$RANDOM`.** A 15-bit number cannot be recognized in arbitrary output, and a one-to-one map of 100 such
numbers often has a collision. The emulator now runs bash's generator, seeded with the shell's PID, and
the sandbox's `/etc/bash.bashrc` does the same. The cost is a line that an attacker can read, and a
predictable sequence. Subshells reseed from the clock, so they and operators' machines still depend on translation.
We found no invisible seed: bash ignores `RANDOM` in its environment, and `BASH_ENV` or `PROMPT_COMMAND` would show in
`/proc/$$/environ`.

**Scripts.** There were three options.

- *Translate the upload and map its digests* (commit 5087cd2). It was removed: with PID 700 mapped to 800, an
  uploaded `kill 700` read back as `kill 800`, and a file of several messages had the wrong SHA-256.
- *Equal names.* The bundled machine has them through [intercepted calls](intercepted-calls.md). An operator's machine does not.
- *Block the handoff.* Chosen for values that differ. The verifier searches a replayed upload as if it were a command, with 4 KiB of overlap
  between messages. `wait` now counts only at the start of a command, because "Please wait 700 ms" would match.

Blocking costs the handoff of such a session, and does not help an upload that comes after it.

**Stored times.** As a token, a time would be translated everywhere. The trigger often runs in the same
second as the replay, so its `date +%s` would run backwards. Times are therefore translated by position. The
first version cut output translation from about 250 to 7 MB/s, because it searched all output of `cat`. Patterns now
run only if the session has a translation of their type; a session with a stored time still pays that cost.

## Errors of the checker and the workload

The 17 false handoffs of the first run were the checker's. It split a learned temporary name in the prompt at
its digits, and did not know that `w` prints `?`. Later it took a translated stored time for a changed reply.

`head -c 60 /proc/meminfo` diverged when free memory gained a digit and moved the cut. That verdict is
right, and the workload now cuts at the end of the first line. A random giveaway on 15% of replies hid the voter bug as bad luck
for two runs; giveaways on fixed decoys exposed it.

## Reply pairs

Two slots ran the same commands three seconds apart. We kept the pairs that differ and counted all as `match`.

| Pairs | Accepted at first | After new fields |
|---|---|---|
| 111 shell and 40 SQL, chosen to be unusual | 67 of 151 | 136 |
| 43 shell, written after those fields | 37 (86%) | 39 |

The 86% is the estimate for unseen pairs that differ. All 87 `diverge` pairs of the labelled corpus are still
refused; we made no new ones. Most remaining refusals are bare numbers whose meaning the command line does
not determine, and accepting those would accept another CPU count too.

## Smaller decisions

- **Replies after a failed handoff.** "Out of memory" and silent success became denials of access, which
  a hardened host also gives. Programs that are usually silent still succeed, so that a slow follower can match.
- **SQL handshakes.** Eight logins each on loopback gave the default samples. PostgreSQL 15 takes 2.1 to 3.7 ms to
  its first response and 1.4 to 2.4 ms after the SCRAM proof. MariaDB 10.11 takes under 0.4 ms for each step.
- **MySQL ids.** Each proxy issues one residue class of the uptime in seconds, which needs no coordination.
- **Redis.** `redis-cli` starts with `COMMAND DOCS`, whose reply differs between two server processes, so
  the handoff was refused. Its nested tables are in hash order. `unordered_rows` works in blocks of 256 rows, far
  fewer than that reply has, so `unordered_lines` compares the sorted lines. It would accept a line that moved between two commands.
- **Cancels.** One sent 2 ms after its query stopped it in 4 of 6 tries on the lab. The other two
  probably overtook the query; we did not establish where.
