# The final code against the baseline and the release

The goal was half of the CPU time. **Against release 8d213c5 it is missed: e4d91d46 uses 0.75 at a quarter of the peak.**
Against the baseline be924bb it uses 0.46, on a smaller load of SSH and SMTP alone, and adds more delay at p50.

## Method

Each comparison had a fresh, otherwise idle AMD EPYC VM with 32 cores and 128 GiB. The two commits ran alternately, three times each, the older first.
No run was discarded. The build is `make build && scripts/install-packages lab`, then `bin/decoysplice image` except at be924bb.

- *CPU* is the sum of the report's `cpu_s` without the generator.
- *VM CPU* is what the VM's host measured for the whole command, with the warm-up, the generator and the checker.
- *Wait* is how long the VM's CPUs waited for the host's.
- Ratios are of medians. The runs of `peak.yaml` end before its burst and its proxy crash.

Each commit used its own checker and workload file. `peak.yaml` is identical at 8d213c5 and e4d91d46, and differs only in comments at be924bb.
One command of `field.yaml` gained `chattr -R` after 8d213c5, so that it still escalates.
The baseline's checker is the least strict: it lacks the later scoring rules and the checks of hangs, exit statuses, upload content and unlogged acknowledged bytes.
Since 8d213c5 the checker compares the constants of volatile replies, and accepts `ifconfig`'s traffic counters, a handoff before a session's first primary, and a repeated record's original as its copy.

## Release, at a quarter of the peak

    bin/decoybench run workloads/peak.yaml --scale 0.25 --warmup 70s --duration 45s --sample-share 0.05 --pacing=false --report r.json

Every run was valid, with 187 escalations, all unnoticed, no violation and no flagged session.

| | 8d213c5 | e4d91d46 | Ratio |
|---|---|---|---|
| **CPU, s** | 716, 708, 721 | 549, 535, 531 | **0.75** |
| Full hosts | 286, 277, 284 | 126, 114, 112 | 0.40 |
| Proxies | 227, 226, 231 | 243, 241, 243 | 1.07 |
| Log | 84, 84, 84 | 67, 65, 66 | 0.78 |
| Cheap hosts | 79, 79, 77 | 79, 79, 77 | 1.00 |
| Agents | 34, 37, 40 | 29, 30, 28 | 0.80 |
| Controllers and switch | 5, 5, 5 | 5, 5, 5 | |
| VM CPU, s | 2,476, 2,411, 2,428 | 1,910, 1,899, 1,933 | 0.79 |
| Wait, s | 6.2, 3.7, 4.2 | 3.0, 1.7, 2.5 | |
| Added delay of ordinary exchanges at p50, ms | 3.5, 3.2, 3.4 | 3.6, 3.6, 3.8 | |
| At p99 | 13.8, 9.6, 11.5 | 8.6, 8.6, 8.4 | |
| Added delay of a handoff at p50, ms | 5.1, 4.8, 5.0 | 4.6, 4.5, 4.4 | |
| At p99 | 14.3, 13.2, 15.8 | 9.8, 12.0, 9.8 | |
| Vote at p95, ms | 12.4, 15.5, 12.1 | 11.6, 10.4, 12.7 | |
| Full-machine cost | 10.5, 10.2, 10.3 | 5.8, 5.7, 5.8 | 0.56 |

Nearly all of the gain is on the full hosts. Proxies cost 7% more, and the median ordinary exchange is 0.2 ms slower.

## Baseline, at a tenth of the peak

    bin/decoybench run workloads/peak.yaml --scale 0.1 --protocols ssh,smtp --warmup 60s --duration 20s --sample-share 0.05 --pacing=false --report r.json

The [baseline](baseline.md) has no SQL adapter, so both commits ran its SSH and SMTP scripts only. The checker calls all six runs invalid, for that reason alone.
Each had 22 escalations, too few to compare rates, no violation and no flagged session.

| | be924bb | e4d91d46 | Ratio |
|---|---|---|---|
| **CPU, s** | 303, 342, 329 | 154, 152, 153 | **0.46** |
| Full hosts | 95, 137, 122 | 60, 60, 59 | 0.49 |
| Proxies | 74, 74, 75 | 50, 49, 49 | 0.67 |
| Log | 41, 39, 39 | 19, 19, 19 | 0.48 |
| Cheap hosts | 47, 46, 47 | 17, 16, 17 | 0.35 |
| Agents | 44, 44, 44 | 7, 7, 7 | 0.15 |
| Controllers and switch | 2, 2, 2 | 2, 2, 2 | |
| VM CPU, s | 1,258, 1,224, 1,234 | 691, 669, 689 | 0.56 |
| Wait, s | 7.0, 6.3, 10.2 | 1.7, 1.0, 1.2 | |
| Unnoticed, of 22 | 21, 21, 22 | 22, 22, 22 | |
| Added delay of ordinary exchanges at p50, ms | 2.1, 2.0, 1.9 | 3.3, 3.3, 3.3 | |
| At p99 | 8.1, 9.2, 6.7 | 7.5, 7.3, 7.0 | |
| Added delay of a handoff at p50, ms | 1.9, 2.2, 2.1 | 4.3, 4.2, 4.8 | |
| At its maximum | 7.4, 7.4, 10.8 | 6.5, 7.2, 7.1 | |
| Vote at p95, ms | 11.5, 9.1, 11.1 | 15.2, 10.8, 9.8 | |
| Full-machine cost | 13.0, 12.8, 10.7 | 13.0, 13.1, 13.0 | 1.02 |

The ratio is below 0.5 by the roles' own CPU time, but not by the whole VM's, nor in the first pair of runs (0.51).
Both misses of the baseline were `ssh_long_transcript`, answered by a cheap decoy, and are not in its delays.
The baseline's median delays are lower. It has no ACK gate and does not log a reply before sending it, which is the probable cause; this was not isolated.

## Release, on the field workload

`field.yaml --scale 0.1 --warmup 65s --duration 55s`, with the shipped defaults. The newer commit is 4bf56c1b, shortly before e4d91d46.
Every run was valid, with 81 escalations and no violation.

| | 8d213c5 | 4bf56c1b | Ratio |
|---|---|---|---|
| Unnoticed, % | 90.1, 100, 100 | 96.3, 97.5, 97.5 | |
| Added delay of a handoff at p50, ms | 5.8, 4.4, 3.8 | 6.6, 6.0, 6.1 | |
| **CPU, s** | 735, 717, 680 | 628, 621, 606 | **0.87** |

The host withheld 135 CPU seconds from the first run of 8d213c5. In its other two, the release has fewer misses and faster handoffs, so part of [the regression](field-regression.md) remains.
Three of the seven misses of 4bf56c1b are one seeded `ssh_survey` session, whose follower opens about 40 ms before the trigger.
The other four wait 23 to 37 ms between the full machine's reply and the client, which is unexplained.
