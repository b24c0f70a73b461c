# Steady state, storms and overload

Every figure is **one run** on an otherwise idle 32-core AMD EPYC VM, unless stated. Ramps were cut to 5 s, and warm-ups to 15 to 55 s, so the forecast was still learning.
"Before" is a676a77c with the first change below, and "after" has all of them but the last. No change was timed by itself, except for admission and pacing.

| Workload and scale | Before | After | Handoffs |
|---|---|---|---|
| `real.yaml` 0.15, below the limit on process ids | 98.6% | | 768 |
| `real.yaml` 0.2 from 115 s on, at that limit | | 97.6% | 842 |
| `field.yaml` 0.1 | | 94.3% | 193 |
| `field.yaml` 0.25 | 1%, saturated | | 261 |
| `storm-rate.yaml` 0.35 | 96.0% | 97.8% | 621, 540 |
| `storm-no-think.yaml` 0.35 | 93.8% | 94.9% | 195 |
| `storm-burst.yaml` 0.35, one burst | 92.6% | | 272 |
| `storm-long.yaml` 0.35 with pacing, invalid | 31.5%, at 23 busy cores | | 149 |

**Each goal of 99% is missed.**

The table's later figures include the two reverted changes.

`field.yaml --scale 0.1 --warmup 65s --duration 55s`, alternating, with 81 handoffs and no violation in each run:

| Commit | Unnoticed | Wait for the host's CPUs, s |
|---|---|---|
| a676a77c | 91.4%, 74.1%, 86.4% | 8, 301, 6 |
| 510b1dda | 80.2%, 88.9%, 87.7% | 215, 9, 39 |

So the fall from 99.3% at 8927fcf is older than these changes, or due to the shorter warm-up; 8927fcf was not run beside them.
Over half of the misses that were listed spend most of their time between the full machine's reply and the client. The others open their follower late.

## Changes

| Change | Reason |
|---|---|
| Speculation suspends the oldest departed visit | A machine at its retention limit refused every follower. Keeping room ahead of demand (f37b8952) needs a size and two more call sites, and suspension is asynchronous anyway. With default limits, process ids bind first, and that pressure already suspended visits. |
| Pools follow their backlog | A database's follower waited for a start. Taken from f37b8952. |
| A follower is reserved at login if scripts have no think time | PostgreSQL's misses in `storm-no-think.yaml` went from 2 to 0, of about 16. **Reverted** (e81ba0dc): it made a crash point of a fault test unreachable. |
| While all full machines have 70% CPU load, only a session that lingers is replayed | Slow machines inflate debts, which start more replays. **Reverted** (9df8c0b8): [separate machines](peak-on-96-cores.md) showed no lower cost, and any other load on a machine stopped its speculation. |
| Admission from 5 ms of queueing | Below. |

## The misses that remain

| Class | Share | Cause |
|---|---|---|
| The trigger's own run time | 13 of 22 in the two storms | `ssh_dropper` runs up to 40 programs, and all time above twice the median counts. `expr` takes 1.55 ms outside any sandbox, 1.7 ms in a slot, and 2.2 ms with the recording. |
| From the machine's reply to the client | About half in `real.yaml` | Often several sessions at one instant, which suggests stalls of the one disk. A handoff waits for two consecutive syncs of its visit: the slot, then the dirty mark. One proposal could carry both. |
| A late open | A few in each run | A rare pair of commands whose budget is spent, or a wait for a sandbox. |
| An upload's last debt, without think time | 3 of 10 | Staging its bytes is still not built. |

## Overload

`peak.yaml --scale 0.5 --pacing=false`, 30 s after 35 s. The limit was a variable of a scratch build, without the conditions on CPU use. The second run waited 97 s for its host's CPUs, and the first 9 s.

| Queueing delay that limits admission | Median open, ms | Unnoticed | Of the sessions that a full machine answered | Exchanges of the stated ones | Flagged sessions |
|---|---|---|---|---|---|
| 20 ms | 13 to 17 | 5% | 6% | 70% | 16% |
| **5 ms** | 3 to 4 | 50% | 80% | 65% | 35% |

The price is twice as many refused connections. Opens take 1.2 to 2.1 ms in the runs that fit. The second run had one hung client, whose greeting took 10.03 s,
probably after a wait of almost 10 s for admission. That wait now ends after 8 s. Twice the capacity was not run.

## Wrong guesses

| Guess | Measurement |
|---|---|
| Overwriting the visits' change log makes its sync cheaper | 0.56 against 0.62 ms at p50 and equal tails, on ext4 without a journal. Not built. |
| Handling fanotify events on the thread that reads them shortens a program's start | 2.23 and 2.30 ms against 2.15 and 2.29. Reverted. |
| The visit store delays `storm-long.yaml` | The storms have no visits. The machine was saturated. |
