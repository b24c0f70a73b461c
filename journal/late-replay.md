# Replaying late and in parallel

## Problem

Full hosts took most of the CPU, and 91% of their commands and 92% of their bytes belonged to sessions that never escalate. A follower opened at 2 ms of debt,
since the whole replay had to fit into a trigger's 20 ms. But an attacker thinks before a trigger, and a replay only has to fit into that time.

## Options

| Option | Assessment |
|---|---|
| Cache the verdicts of read-only commands | Ruled out: the slot that takes a session replays every exchange. |
| Start at the trigger, in parallel | 16 commands take 35 ms in two groups, and 105 ms in lockstep. Both are noticed. |
| Stage upload bytes beside the target | Not built. Only what exceeds the allowance is replayed now, which is mostly the 50 MB files. |
| **Learn after which commands triggers come, and the think time before them** | Chosen, with parallel `exec` channels. It replaces [the table of prefixes](forecast.md). |

**The gain depends on the traffic.** The generator's sessions that do not escalate close right after their last reply, and the others think first.
A session that lingers there costs a replay, until its context has spent 30 s of CPU for each handoff. Clients without think time gain nothing.
On a path whose round trip is as long as the think time, the close comes too late as well. Neither lingering nor a long path was measured.

## Results

`peak.yaml --scale 0.25 --warmup 70s --duration 45s --sample-share 0.05 --pacing=false` on an idle 32-core AMD EPYC VM. The last two columns are **one run each**, not alternated with
the first, which is from [the visit store's cost](visit-store-cost.md). They include other changes to slots and the data path, so no change was timed by itself.

| | 8d213c5 | First version | Tuned |
|---|---|---|---|
| Unnoticed handoffs, % | 93.6, 98.4, 97.9 | 100 of 187 | 100 of 187 |
| Added delay of ordinary exchanges at p99, ms | 55, 19, 27 | 12.9 | 8.1 |
| CPU seconds of full hosts | 313 to 326 | 239 | 132 |
| Of proxies | 227 to 234 | 239 | 218 |
| Of all roles but the generator | About 730 | 703 | 540 |
| Followers of reconnaissance sessions that never escalate, opened from 60 to 75 s | | 634 | 80 |

Half of the CPU time is missed: three quarters of the rest is proxies, cheap hosts, log and agents. Scale 0.5 still saturates the machine, with 10.5% unnoticed.

| Other single runs | Unnoticed | Note |
|---|---|---|
| `writers.yaml`, 30 s | 44 of 44 | Full hosts used 2.6 CPU seconds, against 73 in 40 s before |
| `field.yaml --scale 0.1`, 50 s | 75 of 76 | The miss was a trigger that came 33 ms after its follower's open |
| `storm-no-think.yaml --scale 0.35`, 20 s, first version | 92% of 101 | Half of the misses waited for a PostgreSQL open |
| `storm-long.yaml --scale 0.35`, 30 s | 90.5% of 148 | Invalid: it ended before the exchanges reached their stated rate |

The timing classifier was not run. Pacing now learns from fewer replays, so one session in 64 is replayed at once.

## Wrong guesses

- A budget that was charged only CPU time took over a minute to learn a script. A new context now ends its trial after 24 sessions have gone on from it.
- At 10 ns a byte, a third of a parallel command's latency and no slack, most reconnaissance sessions just exceeded their allowance, and replayed five commands each.
- Debts are drawn from measured latencies, so they grow under load and cause more replays. Overload therefore raises the allowance.
- Bursts first applied to every input, and may have delayed the end of an upload until its trigger. They now apply to terminal lines, and their gain is not measured.

## The state check

A follower that kept up was compared after every write. It is now compared at the handoff, after 60 ms of think time, and before a command, job or transfer that may still run at the handoff.
