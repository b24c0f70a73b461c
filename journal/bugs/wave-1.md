# wave-1: admission turns a scan wave away from a half-idle machine

State: fixed

Found by an independent tester (a model), also as early-shedding. On a VM whose hypervisor withheld CPU time, 12 to 28% of a wave's sessions timed out while 45% of the CPU time was idle.

**Cause.** Admission took a median delay for saturation: 20 ms, or 5 ms from a CPU load of 50%, in which stolen time counted two and a half times. Fewer connections do not cure such a delay, so the limit only fell.

**Fix.** Delay limits admission only with evidence that a queue is full: nine in ten samples are late, or the machine has under 15% of idle time. A median of 250 ms still suffices. Followers are shed by the median as before.

A probe that lowers the load and watches the delay was rejected without a trial: its few seconds would already time out a wave's clients.

**Trigger.** `connection-wave.yaml` at scale 0.25 has 48,000 sessions. Each row is three alternating runs on an otherwise idle 32-core AMD EPYC VM, of 5e986ed4 and of that commit with only this fix.

| Condition | Sessions that timed out before | After |
|---|---|---|
| All processes stop together for 30 ms of every 100 | 0 | 0 |
| Each node stops by itself (`test/faults/testdata/run_with_pauses.py`) | 0 | 0 |
| The same beside eight busy loops with `nice -n 19` | 20.5, 19.4, 17.1% | 0, 0, 0 |

The first two were wrong guesses: pauses alone stay below the limit of 20 ms, and the load must also pass 50%. In the third, handoffs within 150 ms rose from 75 to 77% to 97 to 100%.

**Cost.** A real overload is admitted further, so its handoffs are slower, and fewer clients are turned away. `peak.yaml --scale 0.5 --warmup 70s --duration 30s --sample-share 0.05 --pacing=false`, likewise. No run had a violation, and none was valid, since the machine cannot carry that load. Its hypervisor withheld 1 to 340 CPU seconds a run, and the last one after the fix had the least.

| | Before | After |
|---|---|---|
| Unnoticed handoffs | 24, 37, 33% | **1, 1, 15%** |
| Handoffs within 150 ms | 46, 63, 55% | 68, 65, 93% |
| Sessions that were refused or reset | 29,387, 16,162, 17,411 | 4,481, 7,002, 1,079 |
| Sessions that timed out | 617, 365, 414 | 226, 284, 143 |
| Exchanges served | 64, 68, 64% | 68, 66, 78% |

**Test.** `TestPausesOfAMachineWithIdleTimeDelayNoConnection`.
