# Attributing reports to their causes

## Problem

Several full machines can run a session's inputs: competitors of a handoff, a follower that is lost, one that runs a command which the emulator then refuses.
Release 8d213c5 showed every report, and then hid or retracted those that a `discard` covered by time. Ten bugs were corrections of those intervals.

## Decision

A report names its leg, and is shown only if an `attach` or `commit` names that leg. A promotion is never revoked, so nothing is retracted. The winner of a handoff
reports every input that the bundled emulator has not answered, since no earlier follower's report counts.

| Option | Assessment |
|---|---|
| The host or agent withholds reports until the proxy tells it of the promotion | No change of the index. But a second message can disagree with the commit record, and a follower's egress would be in no log. Not built. |
| **The log has all reports; readers compare them with the commit** | A feed remembers the legs that it has passed, and reads their reports again at the promotion. The index does the same for its search terms. |

## Processes

| Option | Assessment |
|---|---|
| An inherited attribute, such as the timer slack or a resource limit | Exact, but an attacker can read it. Not built. |
| The process connector | Exact, but it exists only in the initial network namespace. Not built. |
| Start times | Their 10 ms tick is longer than a replayed command. Not built. |
| **Label the slot's processes before each input** | A later process takes the label of its nearest ancestor, or of its process group if it is an orphan. The readers of a channel move to its next line. |

A process that calls `setsid` and is younger than the latest input belongs to that input. Processes from before the recording get no label, because a server's children
would otherwise all belong to its start. Whether a program is dropped as a replay's depends only on the latest input, so a wrong label can never lose a report.
The first version asked for a writer's ancestors when its close arrived, by which time they had often exited; the cause is now kept from its `execve`.
Under load, a script's next line also arrived before a job had replaced its standard input, so a process that later reads `/dev/null` returns to its first label.

Egress has the slot's latest command, not its process: a blocked packet's socket is gone before it could be looked up, and an external host shows only packets. Its leg is exact.

## Sessions without a slot

Only a slot reported files, so a session that stayed cheap showed them through an unpromoted follower, or not at all. The emulator now adds them to the end of its reply,
and the proxy logs those of the reply that it delivers. Voters and replays thus repeat nothing, and the events are durable before the reply.
A slot's scan finds the replayed files again; readers omit those that equal an emulator's report and have no input of their own.

## What was deleted

The intervals and pairing of `analysis/index/discard.go`, the retractions that they caused, and `session/discard.go`. `retraction.go` stays for takeovers, and `filehistory.go` for uploads that later records continue.
Reports of 8d213c5 have no cause, and are all shown: its winners omitted what a loser had run, so hiding by leg would lose the only copy.
