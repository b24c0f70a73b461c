# admission-blind: admission missed a saturated cheap host, and a saturated set of CPUs

State: fixed for cheap hosts and CPUs. An overload of full hosts is still only reported.

Found by a review of the project's records (a model). The second and third causes showed in the runs below.

**Causes.** An open bypassed the emulators' queue. The CPU load included CPUs outside the process's affinity mask, so six saturated cores of 32 looked idle.
Since [wave-1](wave-1.md), a proxy that used under one core needed nine late samples in ten even on a machine without idle time.

**Fix.** A shell emulator's open takes a turn like a short command. It thus measures what such a command waits, which a few heavy clients cannot raise. The load counts only usable CPUs. From 85% of them, the median suffices again.

`peak.yaml --scale 0.12 --warmup 70s --duration 30s --sample-share 0.05 --pacing=false` on six cores of a 32-core AMD EPYC VM whose other cores were saturated. That is over twice what they carry. One run each.

| Build | Exchanges served | Median command in each 5 s of the window, ms | Timeouts |
|---|---|---|---|
| Before | 12,426 | 617 to 1,686 | 21 |
| With [limits-7](limits-7.md), [peak-8](peak-8.md) and the open's turn | 17,264 | 365 to 883 | 0 |
| With all of this fix | 15,410 | 178 to 434 | 0 |

No handoff was unnoticed in any of them, so these cores cannot show whether wave-1's cost on 32 cores is recovered.
`connection-wave.yaml --scale 0.047` on the same cores had no refusal or timeout in 9,706 sessions, nor in 9,061 with `run_with_pauses.py`. [Busy loops beside those pauses](../limits-check.md#a-wave) caused none either.

**Cost.** On saturated CPUs a proxy refuses connections sooner, also if other programs use them.

**Tests.** `TestOpenWaitsBehindQueuedCommands`, `TestIdleTimeOutsideTheAffinityMaskIsIgnored`, `TestMedianDelayLimitsAdmissionOnlyWithoutIdleTime`.
