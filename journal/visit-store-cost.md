# What the visit store costs

The [visit store](visit-store.md) landed together with [attribution by cause](attribution.md) and slot cgroups. These figures are
for all of them, since none was timed by itself on an idle machine. Runs alternated on an otherwise idle 32-core AMD EPYC VM.

## Writers: a gain

`workloads/writers.yaml`, about 213 writing visits a second. The runs of 8d213c5 were invalid, at 89 to 90% of the stated load;
those of 8f32a8b were valid, at 91%. No run had a violation, and every escalation was answered by a full machine within 150 ms.

| | 8d213c5 | 8f32a8b |
|---|---|---|
| Unnoticed handoffs, of 63 | 63, 63, 63 | 63, 60, 62 |
| Added delay of a write at p99, with pacing, ms | 70, 80, 52 | 12.3, 11.8, 11.6 |
| CPU seconds of full hosts | 286, 282, 267 | 74, 72, 73 |
| CPU seconds of proxies and agents | 189, 191, 185 | 140, 141, 136 |
| CPU seconds of cheap hosts | 8.6, 8.6, 8.2 | 12.8, 13.1, 12.5 |

The full-machine cost stayed at 68: each write is still replayed on a speculative follower, which is then reset instead of kept.
The four misses were not diagnosed.

## The peak: a loss

`workloads/peak.yaml --scale 0.25 --warmup 70s --duration 45s --sample-share 0.05 --pacing=false`. Its `return_ttl` is 0, so it
pays for deltas and state checks, and stores nothing. All runs were valid, with no violation.

| | 8d213c5 | dc5c33e |
|---|---|---|
| Seconds that the VM waited for its host's processors | 98, 29, 35 | 32, 10, 211 |
| Unnoticed handoffs, % of about 190 | 93.6, 98.4, 97.9 | 86.3, 87.9, 45.4 |
| Added delay of a trigger at p50, ms | 7.1, 7.4, 7.9 | 10.5, 10.5, 21.8 |
| Added delay of ordinary exchanges at p99, ms | 55, 19, 27 | 51, 44, 265 |
| CPU seconds of full hosts | 321, 326, 313 | 396, 395, 410 |
| CPU seconds of cheap hosts | 80, 83, 80 | 104, 102, 94 |
| CPU seconds of proxies | 227, 234, 230 | 218, 217, 204 |

One `perf` profile of each at scale 0.15, in percent of the machine:

| | 8d213c5 | fe22463 |
|---|---|---|
| All that is not idle | 47.0 | 54.3 |
| Process 1 of the sandboxes, which takes expected deltas and compares files | 1.9 | 3.7 |
| The host's side of that, and barriers (`stateConn.Write`, without the input itself) | | 0.5 |
| The shell emulator (`session.Write`) | 0.3 | 1.0 |
| Of that, `Node.getAttributes`, which checksums a small file again at each write | | 0.3 |

These rows explain under half of the rise.

A follower that keeps up is checked after every write, although few are promoted. An experiment removed `l.replay.offset < m.log.idleOffset`
from `isDeferred` in `checkIdleState`, which leaves only the check before a promotion. The runs used `--warmup 63s --duration 20s`.

| | d894f15 | The experiment |
|---|---|---|
| Seconds that the VM waited for its host's processors | 133, 67, 68 | 38, 8, 28 |
| Unnoticed handoffs, % of about 75 | 4.4 (an invalid run), 37.8, 12.3 | 84.6, 94.7, 88.0 |
| CPU seconds of full hosts | 190, 174, 193 | 166, 167, 171 |

The waits differ too, so the gain is uncertain. The experiment is not shipped: a session that escalates while a command runs would get no check at all.

To try, each by itself:

1. Check a follower's state less often, but always at its last idle point before a promotion.
2. Emit no `Payload` for a session without a visit. Each uploaded byte now returns from the emulator to the proxy.
3. Keep a running checksum of small files.
4. Time `CauseTracker.beginCause`, which lists a slot's processes before each command, and the creation of cgroups.
