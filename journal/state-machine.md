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

## Rules in detail

Each leg, which is one decoy connection of a session, has one role:

```mermaid
stateDiagram-v2
    direction LR
    reserved --> target: replay debt
    target --> primary: handoff
    voter --> primary: won vote
    voter --> replacement: primary fails
    replacement --> primary: failover
    replacement --> voter
    primary --> voter: late in a vote
    primary --> retired: replaced
    retired --> [*]: commit durable
```

A follower is promoted once it has been sent every input, every finished exchange is verified, its output in each
unfinished one starts with the delivered bytes, its [state matches](visit-store.md#rules-in-detail), and the agent has acknowledged its claim, which protects a speculative lease from eviction. The commit record is durable before the
new primary's first byte is sent, and the old primary is closed after that.

**Order.** A replay omits idle time, but no input overtakes a running command. The follower must first have printed what the
primary had printed by then. A write without output gets as long as it took on the emulator, plus up to 100 ms, or 2 s after a `sleep`.
A bundled slot must then also answer a barrier, which it does once its programs have blocked, or after 5 s.
It answers one at each sleep of a command's first 2 s, and before Ctrl-C.
On an external machine, the agent instead repeats the state check for up to 5 s. After a divergence, a replay keeps the original delays.
At a prompt, Ctrl-C waits for the echo of earlier keys, and later keys wait for its prompt, each for up to 1 s.
A slot's readline may complete a word or recall another line, so the emulator reports each inexactly edited line, and a slot retypes it.
Replayed files get their original modification times; [most programs](bugs/journal-63.md) show those as the change and birth times too, which Linux cannot set.

**Progress rule.** A needed follower that makes no progress gets one competitor. That happens at once if its host is
suspect. Otherwise it takes 40 ms on a cheap decoy, or half the hold timeout (at least 125 ms) on a full machine, beyond the
time that the primary took. A primary gets one only as under [Failover](../docs/architecture.md#failover).

A script on stdin has no prompt, so emulators and sandboxes report when a program waits for the next line. A cheap decoy gets one line at a time, or up to 64 ordinary lines of a long script. A reply over 1 MiB is compared in pieces of whole lines.

The phases and steps of a handoff:

```mermaid
stateDiagram-v2
    direction LR
    none --> holdingTrigger: rule matches
    none --> holdingFailure: unsupported
    holdingTrigger --> holdingFailure
    holdingTrigger --> committed
    holdingFailure --> committed
    holdingTrigger --> late: abort
    holdingFailure --> late: abort
    late --> holdingTrigger
    late --> holdingFailure
    late --> committed: target catches up
    late --> failed: irreproducible
```

1. The session gets a speculative target when the [forecast](../docs/architecture.md#forecast) makes replay debt due. Commands are replayed once the emulator has answered them,
   and uploads in pieces of 256 KiB. Up to eight read-only `exec` channels run at once; if that diverges, the next replay is in lockstep.
2. While the target is over 8 ms behind what is due, each input may wait for three times its predecessor's cost, so that a client
   with no think time cannot outrun the replay. A batch of a script may wait 50 ms for each of its lines, or 500 ms while the
   target keeps that rate. Batches then shrink from 64 lines to 8.
3. A [trigger](../docs/rules.md) is held, so that the full machine answers it. It travels with the claim, so the acknowledgement and
   the commit overlap the command.
4. A target that diverges is dropped, and one other machine is tried. A second divergence, the hold timeout or a lack of slots
   aborts the hold, which is logged with its diff. The primary then answers. A target that was only slow is promoted if it
   matches that reply too.
5. An emulator never invents a result. What it cannot answer exactly waits for the target up to 5 s (1 s for Modbus and
   S7comm), and then fails as on a server that is out of resources. A later replay runs a substitute that fails in the same way, after
   any part of the command that took effect. There is no substitute for a refusal in the middle of a
   request, or of a compound shell command that has already changed state. Such a session stays on its emulator.
