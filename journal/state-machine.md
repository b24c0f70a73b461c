# Roles, phases and one progress rule

## Problem

With no fault injected, `sleep 8; echo installed` was answered by a second machine. The [standby](hung-primaries.md) raced
a silent primary against a replay. The replay lacked a file from another connection, failed at once, and so won. Tests found three
more faults: a commit before the claim was acknowledged, a failover that waited a minute for a hung follower, and an emulator's
made-up reply after 250 ms. A leg's role was implied by about 27 booleans, and the predicate `isDue` armed the timer.

## Decisions

**Explicit state.** Roles and phases change through two functions with transition tables, and a promotion asserts the invariant.

**No race against a primary.** The standby and the backup follower are gone. One rule covers handoff targets and replacements;
voters use its stall time. The first version also counted a pending open as a stall, and opened four decoys in 320 ms for one failover.
The pool already hedges opens, so it no longer does. Voters still do, since a vote cannot wait for the pool's 100 ms.

**When a lost slot is replayed.**

| Option | Result |
|---|---|
| Whenever the replay verifies | `date +%N > /tmp/d` came back with another value |
| Never | Closes sessions that only ran `echo` and `cat`, and every handoff whose host dies before its first reply |
| A list of deterministic commands (chosen) | Evaluated only at the failure. Inputs that no reply has followed are exempt |

The list is syntactic. It does not restore file times, and a symbolic link or a variable that hides a path under `/proc` defeats it.

**Claim and trigger travel together.** In sequence, claim, commit and trigger are three round trips. Together, the reply waits for
the longer of the command and the commit, after one. Logging the commit beside the claim would save the commit's round trip for
fast commands, but the log could then name a slot that was evicted; that was not built.

**Scripts on stdin.** An idle timer is no boundary, and a marker command would be read by `cat` or `read`. Linux has no event for a
process that starts to wait on a pipe, so the sandbox polls `/proc/PID/syscall`, only during a replay. A paced round trip for each
line made 3,000 lines take 16.6 s instead of 0.3 s, so a long script now sends up to 64 ordinary lines as one exchange. It takes 0.9 to 1.3 s,
beside 0.5 to 0.6 s for the previous release at a load average of 120; the rest is the wait for the follower. A full primary gets all lines at once, because a program that waits in `poll` would never report a boundary.
Against an operator's sshd, lines that differ count as a divergence once the follower has stalled.

A wrong guess: boundaries alone did not stop the leak. Voters opened at the risky line and were still replaying `sleep 1` at the
deadline; 33% of such votes reached three decoys. They now start when the line is queued: no giveaway left in three runs of
`workloads/visits.yaml`. Of their votes 100%, 71% and 85% reached three decoys: a script that ends with a clean reply closes voters that are 5 ms behind.
Type-ahead in a terminal had the same fault. Holding keys would show as missing echo, so it escalates.

**The vote's deadline is strict.** A late timer, or the 10 ms extension after a stall, let a voter win with a reply that came after
the deadline. Replies now carry their arrival time. The cost: a stalled proxy falls back although a clean reply is in its socket.

## Simulator

A new profile disables two decoys and requires that the session neither stalls for 5 s, closes, nor gets a failure. Full machines have
jobs that no reply shows, and slots that other connections use. Timers can be late: without that, 3,000 schedules did not find the
deadline mutant. All 17 mutants are found, and 300,000 schedules have no violation.

## Parts of the machine

`Machine` had grown to 273 methods, any of which could change any state. Those that need only one leg, the list of exchanges or one state moved to that type,
through a shared `environment` that has the options and the clock. `Machine` keeps about 200, far above the goal of 60: votes, handoff, failover and delivery still
open and promote legs directly. Extracting them needs each to return its decisions, which was not attempted. `Policy` is four interfaces.
