# Keeping reconnaissance on the emulator

## Problem

The emulator had the commands of the workloads and few others, so `ip a` or `printf` took a slot.

## Design

Filters and shell syntax are implemented, because their input varies. Commands that only report a constant are
recorded, in two slots whose names, addresses and locales differ. A reply is kept if one template of the identity's
values gives both. The two addresses differ in length, which shows whether a value is padded to a column.

An `awk` library was rejected without a trial: it would drop the volatile ranges of its input, and has no memory limit.
The small one here marks arithmetic on a gauge as a gauge.

## Results

`go test ./test/e2e -run FieldSessions -v [-args -field-sessions FILE]`, one run each, on a busy 32-core AMD EPYC VM.
All sessions are model-written. The hold timeout is a minute, so this measures agreement and not speed.

| Sessions | Build | Left during reconnaissance | Escalated, but no full machine | Unexpected or changed reply |
|---|---|---|---|---|
| `field_sessions.jsonl` | cf83a1b | 30 of 77 (26.6% by weight) | 1 | 7 (16.1%) |
| | with the survey | 15 of 77 (9.0%) | 0 | 1 (0.1%) |
| `other_surveys.jsonl`, written afterwards | with the survey | 11 of 30 | 0 | 0 |
| | then with `sh -c`, `top`, `FNR` and the days of `uptime` | 8 of 30 | 0 | 0 |

The first file was known while the commands were chosen, so 11 of 30 is the better estimate for unusual sessions.
What still leaves: `netstat` and `ss`, `find`, `stat`, `dmesg`, `ps --sort` and `auxf`, `sudo`, `/etc/shadow`,
full-screen programs, Tab, and SQL system tables.

The differential test, with generated `sed`, `awk`, `grep`, `tr` and globs, matched 11,850 exchanges (`-seeds 60`).
One divergence was a pipeline race. The other was glibc's, which misses matches of `(^a|b)+`; that is now refused.

## Wrong guesses

- **Listening sockets are constant.** Their order follows a hash that each network namespace seeds, so `ss` and `netstat` are dropped.
- **`ip a` is constant.** For a moment after `eth0` appears, its link-local address is `tentative`. The slot now adds it without detection.
- **A `SELECT` has no effect.** Reading the view `mysql.user` makes MariaDB's next OK packet report a schema change.

## CPU

`BenchmarkSession` on one core, three alternating runs at a load average near 100, with the test client included.
The changes were made together: an SFTP write keeps its message's buffer, and paths and environments are built with
fewer allocations. Only the allocations are free of noise.

| Session | Before | After | Allocated |
|---|---|---|---|
| One command | 100 to 141 µs | 75 to 101 µs | 31 to 29 kB |
| 13 commands | 1.6 to 3.2 ms | 1.2 to 1.7 ms | 412 to 374 kB |
| Upload of 2 MiB | 7.7 to 20.5 ms | 5.1 to 6.0 ms | 9.5 to 7.4 MB |

Session set-up and parsing were about 6% of that profile together, so neither was changed.
