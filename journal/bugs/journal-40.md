# journal-40: evidence other than input can be lost

State: open

The project had recorded these losses. An independent tester (a model) then found that 10 sessions of killed proxies had received 12 to 4,250 bytes that the log lacked.

## Delivered replies: fixed

**Cause.** A reply waited for its input's record, and not for its own.

**Fix.** Each write waits for both. A packet splice logs all queued segments, and waits once for them.

**Test.** `checkHistories` in `test/faults` now requires all received output on two machines, in every fault test.

**Cost.** A second sync for each exchange. `decoybench run workloads/peak.yaml --scale 0.05 --warmup 35s --duration 25s --pacing=false`
ran three times each, alternately, on an otherwise idle 32-core AMD EPYC VM, on 787dbde without and with the wait.

| | Without | With |
|---|---|---|
| Added delay of a command at p50, ms | 1.37, 1.12, 0.99 | 2.18, 2.72, 2.24 |
| The same at p99, ms | 4.41, 3.11, 3.06 | 5.12, 8.43, 5.10 |
| A vote at p95, ms | 8.2, 8.5, 6.4 | 8.3, 12.8, 8.4 |
| CPU seconds of capture nodes | 25.8, 23.1, 20.9 | 26.0, 27.8, 26.6 |
| CPU seconds of proxies | 31.3, 26.9, 22.8 | 25.1, 28.5, 26.3 |

The host withheld CPU time in the first run without the wait and in the second with it.

## Open, not attempted

An agent's crash loses its unwritten egress events. Program and file events are dropped after 10 s without capture nodes, and past the limits in
[the manual](../../docs/recording.md). A former owner that is cut off can still commit and use decoys, although readers ignore those records.
