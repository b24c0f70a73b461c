# Forecasting escalations

## Problem

Two opposite mistakes showed on separate VMs, with `peak.yaml` at scale 0.2.

- A first-command handoff opened its follower after the trigger. Its median was 21 to 24 ms, against 14 for
  other SSH handoffs.
- One command exceeds `follower_debt`, so each one-line probe consumed a slot and closed. By the workload's
  weights these are 170 sessions a second at peak.

## Options

| Option | Why not |
|---|---|
| Send the open and the trigger together | A hedged open would run the trigger on two machines, and a follower would hold input that the transcript lacks |
| Open the follower at the SSH channel request | The adapter confirms channels itself, so the session learns of one only with its command |
| Never replay a first command | `uname` and then `wget`, without think time, would pay for the replay inside the hold |
| Wait a grace period for the close | The close takes one attacker round trip, which is as long as the next command may take |
| **Learn which prefixes never escalate, and reserve a follower at login while first commands do** | |

Only the last was built. A reservation is cheap because a shell slot takes its sandbox at its first program;
see [the slot's data path](slot-data-path.md).

## Result

One run each, 162 escalations. The second also has [slow-host avoidance](peak-load.md#changes), and still
started a sandbox for each reservation.

| | Before | After |
|---|---|---|
| First-command handoff, p50 ms | 21.1 | 10.7 |
| Handoff after reconnaissance, p50 ms | 14.2 | 13.2 |
| Full hosts, CPU s in 50 s | 513-548 | 418 |

With lazy sandboxes and other changes, full hosts then used 334 to 373 s. `full_machine_cost` hardly moved, from
11.3 to 11.1, since it counts commands and not slots.

## Mistakes

- The first version reserved followers on external machines too, where an unused lease costs a VM reset.
- A database slot is not lazy. Each proxy wastes up to 32 of them for each protocol until it has learned that
  first queries do not escalate, which distorts a short run at a small scale.
- With every slot taken, an SSH channel's set-up started a speculative open just before its trigger, and the refusal
  aborted the handoff without an attempt to evict. In `storm-exhausted.yaml`, 42 of 74 triggers outside the bursts
  reached a full machine. After the fix 75 of 75 did, but the share within 20 ms stayed at 40% or less.

## Rules in detail

Replay debt is the time that a full machine would take to catch up. Most sessions never escalate, so a proxy replays as late as it can.
For each pair of consecutive kinds of command it learns how long attackers think before a trigger, and weighs the CPU time of unused replays against handoffs, at 30 s each.

| After a pair of commands | Debt that is due |
|---|---|
| A trigger may come next, or the pair is new | All, once the client has stayed for an eighth of its shortest likely think time. A client that has finished leaves before that |
| A trigger may come within eight commands | What does not fit into that think time |
| No trigger has come | What exceeds 125 ms, so that an unexpected handoff is slow but completes |

While the machines of the proxy and its full host have a CPU load of at most 35%, all is due in any session that stays for 25 to 50 ms.
Nothing is due below `follower_debt`. All is due after a background job, a `sleep` or a script on stdin, and in one session of 64, whose latencies keep pacing current.

While a protocol's sessions escalate on their first command, each new one reserves a follower at login, for 2 s of silence.
A `follower_debt` of 5 ms or more, or an external full machine, turns that and the rule for idle machines off.
