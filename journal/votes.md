# Votes: which reply, and how many voters

## Problem

A risky input must reach three synchronized decoys, and the reply must not wait for the slowest. A voter
has to replay every earlier input without a giveaway, so each one that is lost is costly to replace.

## Method

`workloads/votes.yaml`: half of the commands are risky, and on each decoy 10% of their replies are 150 ms
to 1.5 s late and 10% carry a giveaway. Single runs of 80 to 200 s, with the whole lab on one 8-core VM, except
where stated. Load is the commands run on cheap decoys per command answered; mirroring everything to
three decoys that never fail would be 3.

## Selection

| Policy | p95 | Timing against unvoted exchanges |
|---|---|---|
| Wait for all three (computed from the same run's journals) | 1,259 ms | KS 0.39 |
| **First clean reply from the paced release time, preferring the primary** | 10.5 ms | KS 0.01 to 0.06 |
| The same without pacing | not run | KS 0.04 to 0.11 |

The first version added a random tail to the deadline, so that fallbacks would not pile up. A straggling
voter could then win after the configured deadline, which breaks the promise. The decision now falls at the
deadline, and only the release of the fallback is spread.

## Voters

| Step | Reached three decoys | Load |
|---|---|---|
| Two voters, with a substitute for one that lags by 40 ms (busy 32-core host) | 98% | 6 to 7 |
| Release surplus voters, keep spares after a loss, substitute a giveaway within its vote | 96.5% | 6.5 |
| A substitute may be a second connection to the straggler's decoy | 99.96% | 8.8 |
| Judge lag before the next entry is appended | 99.97 to 100% | 8.3 |

- The first guess for the high load was that substitutes were never released. Releasing them changed
  nothing here, although it halved the load of `peak.yaml`, from 6.4 to 3.1, together with opening only one
  voter ahead of the first risky input.
- The real cause was an ordering bug. Voters were judged just after an input was appended and before they
  were sent it, so every idle voter looked late. On `timing.yaml`, which has no stragglers, the fix took the
  load from 5.0 to 3.0.
- With three decoys in a pool, a straggler could have no substitute at all.
- That second connection brought a bug, which a test on two cores exposed. Both voters could land on one decoy
  while the third was slow to open, and the vote then fell back without asking it. Three distinct decoys now
  come before any second connection, also under overload.
- The remaining 8.3 is the price of this failure rate: a replacement survives each earlier risky input in
  time with a probability of 0.81. `peak.yaml` costs 2.5.

## Overload

At twice the load that the VM could serve, every voter was late, and the substitutes fed the overload. The
proxy now watches how long cheap decoys take to open, and sheds substitutes, spares and speculative followers.

| Scale 1 on 8 cores | Vote p50 | Flagged sessions | Handoffs within 1 s |
|---|---|---|---|
| Before | 656 ms | 14.6% | 19% |
| With shedding and the ordering fix | 73 ms | 1.7% | 92% |

The two changes were not measured apart. A vote that has rejected the primary's reply still gets [one substitute](bugs/peak-7.md).

## Rules in detail

A risky input goes to the primary and two voters. From the paced release time on, the first reply with no giveaway wins,
and the primary's is preferred. If none arrives by `vote_deadline_ms`, the primary's is sent. A reply is judged
whole, unless it is still unfinished at the deadline. If a PostgreSQL client flushes, each part is judged before it is sent. A voter whose reply differs
from the delivered one is replaced.

Voters open at the first risky input and then rest until the next, unless catching up would take half of the deadline.
An emulator gets its backlog at once, except for keys. A session that has needed substitutes keeps up to two spares. Voters are released
after an idle minute or 256 KiB of input.
