# Closing the checker's holes

## Problem

An independent review found runs that the [checker](checker.md) accepted although attackers got wrong
answers or waited, and one correct behaviour that it rejected. All figures here are from single runs on
a shared 32-core VM with a load average of 20 to 140. They show what the checker detects, not speed.

## Queueing counted as service

A journal's service time includes the wait for a CPU on the full host. At most twice the median of a
script's step and tier is now subtracted, plus injected delay. Only answering decoys enter the median,
because speculative replays run at a lower priority and would raise it.

Both checkers on the same evidence, at scale 0.03:

| Workload | Escalations | Old | New |
|---|---|---|---|
| `storm-burst.yaml` | 88 | 56.8% | 54.5% |
| `faults.yaml` | 231 | 64.1% | 61.0% |

The cap cannot see queueing that affects more than half of a step's samples.

## Clocks for the split of a miss

The verdicts bound clock offsets by causality. That is useless for locating delay: a full host may see
two sampled sessions in a window, and the bound then subtracts the very delay in question. The probes
of the network floor carry each host's time, so they give NTP's estimate at no extra cost. No verdict
uses it. Probes are UDP. TCP would need a connection for each pair of hosts, and its retransmissions
would raise the floor, which relaxes a criterion. Lost probes are counted instead.

## Rolled-back state

| Option | Outcome |
|---|---|
| Compare the replay more strictly | Cannot work. After `date > /tmp/d`, every reply of the replay is equal. |
| Forbid every failover of a full machine | Rejected. It is right for a deterministic transcript, and deciding which those are would copy the product's rule. |
| Let the script read its state back | Chosen. It needs no knowledge of the mechanism, and also covers other connections of a visit. |

Before, a failed `expect` was only a flag, and flags of sessions with a fault were dropped.
`visits.yaml` on cf83a1b gives 75 violations in 36 s:

| Script | Violations |
|---|---|
| `slow_installer`: a standby replaces a silent machine | 19 |
| `background_job`, `saved_clock`: a replay after a pause or kill | 6, 12 |
| `upload_beside_shell`, `mysql_pool`, `postgres_pool`: a second connection | 12, 10, 4 |
| `stdin_vote`: the vote judges an earlier line | 12 |

A script on stdin is one exchange, so after `sleep 1` every ballot looked late and the giveaway was
exempt. Journals now have the times of the last line. Those of cf83a1b lack them, so there only
`stdin_vote`, which sleeps for 50 ms, shows the fault, and `stdin_late_vote` does not. The new times
found a fault in the first fix (40be1e2): voters opened only at the risky line and then replayed the
`sleep`, so 33% of these votes reached three decoys.

## No voters

A violation for each unvoted giveaway would contradict the criterion that 0.1% of risky commands may
miss their voters; an overloaded run reached three decoys in only 80%. So each such giveaway is a flag,
and a violation needs a script that received one and never had a vote. The broken build had 62
flags in 10 s, and fails.

## A failover inside a reply

The commit was compared with the reply's first byte, which the old primary had sent. The log's output
records would show where the reply was split, but they are the proxy's own claim. The old primary's
journal must show the start of that reply instead, and the commit is then compared with the last byte.

## Destroyed disks

One timely copy used to suffice if another capture machine was destroyed later, which once excused
4,030 records. Calling those violations would be as wrong. They now make the run invalid. A test that
collects the machine's evidence first is checked in full, and those copies count as erased.
