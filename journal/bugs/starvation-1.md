# starvation-1: visits that only write take the slots of escalations

State: fixed

- **Found by:** a model. With one full host and 100 new sources a second that ran `echo x > /tmp/f`, 3 of 16 escalations committed.
- **Cause:** a write was saved by a replay into a slot, which its visit then kept.
- **Fix:** writes are [stored as data](../visit-store.md).
- **Test:** `TestWritersTakeNoSlotFromEscalations`.
- **Under load:** `writers.yaml` has two full hosts, with which 8d213c5 does not starve either, so it shows [the cost](../visit-store-cost.md) and not this bug.

## With one full host

`writers.yaml` with `full: 1`, 280 sessions and 60 s, at a676a77c with `--pacing=false`. `decoybench` raises any count of full machines to two, so it was built with
`minimumFullCount` set to 1. The machine had 50 slots. The lab had 8 cores of a 32-core AMD EPYC VM, whose other cores and disk were busy with other work.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| New visits a second, each of which writes | 250 | 249 | 246 |
| Valid, which needs 90% of the stated 275 | Yes | Yes | No |
| Escalations that a full machine answered, of 121 | 121 | 121 | 121 |
| Handoffs in all, with the warm-up; of a session that did not escalate | 129; 0 | 129; 0 | 129; 0 |
| Within 150 ms; within 20 ms | 99.2%; 52% | 97.5%; 53% | 96.7%; 63% |
| CPU seconds of the full host | 20 | 25 | 27 |
| Violations | 0 | 0 | 0 |

Every escalation commits, and no writer keeps a slot. A writer can still get a speculative follower, which yields first. The delays are not
a result: a write, which needs no full machine, had 148 ms added at p99 in the first run. An earlier run with pacing and two hosts reached only 200 of a stated 236 visits a second.
