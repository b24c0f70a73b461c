# Fault check of overload

A model that wrote none of the code ran 90357fc8 past its capacity, with `decoybench run --keep`. Each lab was confined to 3 or 4 cores of a 32-core AMD EPYC VM.
**Other work shared those cores, at a load average of 60 to 230**, so a lab got about 2 to 4 cores of CPU time. Each figure is one run, and shows a cause, not a capacity.

In 16 runs, the checker found that no reply was wrong, no acknowledged byte or confirmed write was lost, and no handoff was false. Every violation was a hung client.

| Workload | Random pauses of one node, three, a machine or all | Result |
|---|---|---|
| `field.yaml` 0.12, 2 proxies | None | No violation. `ip r` took up to 8.8 s |
| The same, 6 proxies on 3 cores | None | 220 hung clients, and 56 with fix 3. The attackers were starved too, so some of these are the generator's |
| `peak.yaml` 0.1, 3 proxies | Up to 1.5 s | No violation in 318 moves, but 21 idle logins were closed |
| `peak.yaml` 0.16, 6 proxies on 3 cores, attackers on others | None | 292 hung clients |
| `visits.yaml` with 90 and 240 sessions, without its faults | Up to 2 and 3 s | No violation in 1,403 reads of state and 265 moves. With 240, handoffs collapsed |
| `storm-long.yaml` 0.1, 3 proxies, with fixes 1 to 3 | Up to 1.5 s | No violation in 117 moves |

## Bugs

| | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | A second takeover, over 10 s after the first, closes an idle login | Its checkpoint has a primary that is not open yet. `HandleTakeover` moved the failover's deadline only without a primary | Move any deadline | `TestIdleLoginSurvivesTakeoversThatAreFarApart` |
| 2 | Handoffs fall from 10 to about 1 a second once full hosts are past their capacity | The oldest waiter got each new slot, just before its timeout, and every waiter started a sandbox | Serve the newest, and bound the starts | `TestOverloadedPoolServesTakersLongBeforeTheirTimeout` |
| 3 | Replies take seconds, nothing is refused, and `health` says ready | A proxy that used under a quarter of a core shed nothing, so starvation turned admission off | A median delay of 250 ms counts at any CPU use | `TestStarvedProxyLimitsAdmission` |
| 4 | An emulator takes 10 to 30 s for a command or an upload's packet | New tasks enter its scheduler at the current virtual time and never advance it, so a stream of them precedes every session that has already run | Every second permit goes to the longest waiter | `TestNewTasksDoNotStarveAnEarlierOne` |

Bug 2, `visits.yaml` with 240 sessions for 40 s, in the order before, after, after, before: 192, 471, 490 and 158 handoffs, for 756 escalations.

Bugs 3 and 4 give the symptom of [overload-1](bugs/overload-1.md). Its original evidence is lost, so it is not proven that they caused it. With `peak.yaml` at 0.16:

| Fixes | Hung clients | Longest service time of an emulator, s | Most proxies that `health` named, of 6 |
|---|---|---|---|
| None | 292 | 30 | 0 |
| 3 | 12 | 10 | 6 |
| 4 | 62 | 14 | 0 |
| Both | 29 | 16 | 5 |

**Hangs remain**, mostly of uploads. In one, the cheap host's journal has the replies, and the proxy logged none for 10 s. [overload-1](bugs/overload-1.md) has the likely cause.

## Twice the capacity

8be47762 with all four fixes, two proxies on four cores, attackers on others, no pacing. The sessions and payload of `peak.yaml` rose in steps.
The last column counts the total time of admitted triggers, whichever tier answered.

| Scale | Time, s | Connections admitted; refused, per second | Exchanges per second | `health` | Triggers within 150 ms |
|---|---|---|---|---|---|
| 0.05 | 10 to 20 | 128; 0 | 600 | Ready | 4 of 4 |
| 0.1 | 25 to 50 | 121; 54 | 730 | Overloaded from 25 s | 18 of 29 |
| 0.2 | 55 to 95 | 124; 231 | 590 | Overloaded | 24 of 35 |
| 0.05 | 105 to 125 | 10; 0 | 370 | Ready from 101 s | 35 of 35 |

- No client hung, and there was no other violation.
- **The goal of 95% within 150 ms is missed**, at 62 and 69%.
- The capacity lies between 600 and 1,200 exchanges a second, so the share that was served at scale 0.1 is between 60 and 100%. The goal of 90% is not shown.
- `health` was ready 5 s after the load fell, and the median command took 15 ms after 10 s. A falling curve of sessions also stops most arrivals, so that is a lower bound of the recovery.

## Not fixed

[Later changes](overload.md#saturated-decoy-hosts) cover `health` and the benchmark's keys.

- Admission does not see a saturated cheap host, since an open bypasses the emulators' scheduler. No signal comes from full hosts: `health` stayed ready throughout bug 2.
- Voters and their competitors raised the load of cheap decoys to 4.9 commands for each one that was answered, against 2.3 in the run above, while under 3% of the votes reached three decoys.
- A new lab's first logins wait for their RSA host keys, which took over 10 s on starved proxies. The checker counts that as a hang. That fits one or two isolated violations early in a run,
  and may explain the single violations of earlier collapsed runs.
- The checker does not notice a starved generator, whose deadlines can expire while a reply is waiting.
