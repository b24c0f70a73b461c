# The regression of the field workload

## Problem

`field.yaml --scale 0.1 --warmup 65s --duration 45s`, three alternating runs on an idle 32-core AMD EPYC VM:

| Commit | Unnoticed, % | Escalation at p50, ms | At p95 | CPU seconds of full hosts |
|---|---|---|---|---|
| 8927fcf | 97.0, 100, 97.0 | 4.4 to 5.4 | | 280 to 305 |
| a676a77c | 74 to 91 | | | |
| 90357fc8 | 77.6, 91.0, 91.0 | 6 to 10.5 | 27 to 38 | About 173 |

Over half of the misses waited between the full machine's reply and the client. The others had a late follower or a slow state check.
On separate machines with an echo of 4.4 ms, a visit's handoff took 17.7 ms.

## Steps between a trigger and its reply

The follower has caught up. Each step is a round trip, and all but the claim end with a sync.

| | 90357fc8 | Now | Minimum |
|---|---|---|---|
| Without a visit | Claim, commit record, reply: 3 round trips, 2 syncs | Claim, then both records: 2 and 1 | 2 and 1 |
| With a visit | Claim, promise, slot, dirty mark, reply: 5 and 4 | Claim, slot with mark, reply: 3 and 2 | 3 and 1 |

The command runs beside all steps but the last. The dirty mark shared the slot's round if the standby was faster than the promise.
A trigger that opens or reserves its follower asks for the promise beside the claim, which is one more sync.
An input that only the emulator finds unsupported first goes to the standby and the emulator.

The minimum follows from two orders. A slot is published only once it cannot be evicted. A standby gets a reply only once the owners have the slot,
since a successor sends its checkpoint's bytes at once.

## Changes

| Change | Its own gain | Test |
|---|---|---|
| The promise is requested when a session gets a target (a9c7cc2d) | One round trip and sync. It costs a sync on three owners for each replayed session that writes nothing | `TestHandoffWaitsForOneRoundOfItsVisitsOwners` |
| Slot and dirty mark are one change (the same commit) | Up to one round trip and sync | The same |
| A promoted leg's reply is logged at once | One round trip and sync without a visit, also in a won vote and a failover | `TestReplyToATriggerSharesTheSyncOfItsCommit` |
| A follower that has kept up is checked during think time | One large upload's trigger reached its slot after 29 ms before, and was committed after 2 ms afterwards, in one run each | `TestSlotThatKeepsUpIsCheckedOnceBeforeItsPromotion` |
| A context in which sessions end has 30 s for those that linger, not 4 | In one trace, 2 of 7 MySQL triggers and 1 of 5 uploads were replayed in time only by this | `TestRareTriggerFindsAFollowerWhereOtherSessionsEnd` |
| Up to a CPU load of 35%, every session that lingers is replayed | Not isolated | `TestSpareCPUReplaysAnySessionThatLingers` |

With all changes, 4bf56c1b had 96.3, 97.5 and 97.5% unnoticed on an idle machine, against 90.1 (on a starved host), 100 and 100% for 8d213c5; see [the final comparison](final-comparison.md).

Each change's own gain in round trips is counted. Other labs kept the load average at 80 to 240 and shared the kernel's locks, so rates from 33 to 66% said nothing, and clients hung in three of four runs.
A trace of each trigger's debt, allowance and pending checks was used instead.

**The dirty mark** had waited for the standby, so that a successor with an earlier checkpoint would find a clean slot and remove it. That successor knows
that no output of the slot has left, so it now clears its own mark. Without that, `TestSuccessorRepeatsAHandoffThatOnlyTheVisitHas` loses its session.

**The reply** had waited in the state machine until the commit record was durable, although the write barrier orders the two anyway. That was harmless
while a commit overlapped the command. With a standby and a real network it took longer than the command.

**The check** ran during think time only in the phase that deferred debt enters. A session without an allowance pays at once, and never entered it.

**MySQL's** last two statements have one class, so each benign session lingered in the trigger's context. 67 of those spent its budget, and by the workload's weights about 25 come for each trigger.

**The limit of 35%** was chosen with the loads of two runs in mind: about 26 to 30% for this one, and 47% for a quarter of the peak. It applies to the proxy's
machine too, since the full hosts of the whole peak are at 13% while its front is at 50%. A lightly loaded cluster therefore spends about what 8927fcf did.

With that rule forced on, the loaded machine ran out of sandboxes: 37% unnoticed and 13 hung clients, in one run. The rule sees only CPU load, and not a host whose starts wait for a kernel lock.

**Cost on a busy machine.** `peak.yaml --scale 0.08 --warmup 70s --duration 45s --sample-share 0.05 --pacing=false`, on 12 cores of the loaded machine, with the lab in memory.
The builds differ in the last three changes. No run had a violation. Only the first row is comparable; the others follow the other labs.

| | Without | With |
|---|---|---|
| Commands on full machines | 12,860, 13,511, 12,310 | 13,003, 12,900, 13,364 |
| CPU seconds of full hosts | 33, 48, 57 | 44, 32, 53 |
| Unnoticed, % | 100, 67, 46 | 82, 98, 55 |

`TestModel`, with early promises, dirty slots and successors that clear them, passed 3,000 further seeds.

## Not built

| Option | Why not |
|---|---|
| Logging the reply beside the visit's round | It reaches the minimum, but saves a sync only where the command is faster than that round. A conflict would leave a logged reply that was never sent |
| Publishing the slot beside the claim | It saves a round trip in the same cases, but an eviction would have to undo a published slot |
| The promise at each login, or with a reservation | A sync for most readers |
| A ballot without a promise for a visit's first holder | The token is not durable, so two proxies could both use that ballot |
| Replaying reconnaissance early on busy machines | About 3 s of CPU for each handoff, to save the 0.2% whose trigger follows within 50 ms. The measured window appears to have one such session among 67 |

## Wrong guesses

- The late MySQL followers seemed to be refused opens. A speculative open waits for its slot; the refusals came from the other labs.
- The upload's 25 to 30 ms seemed to be unreplayed data. The follower had all of it.
