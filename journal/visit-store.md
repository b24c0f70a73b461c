# Storing a visit's writes as data

## Problem

In 8d213c5, an emulator's writes existed only as a transcript of timed keystrokes, which a slot had to replay. A handoff may abort, but that
replay had to succeed, so each difference between the emulator and bash was lost data. Ten open bugs had this cause, and so had most regressions
of earlier fixes: an early Ctrl-C lost a write, and a late one invented one. Each write also took a slot. With 100 visits a second that only ran
`echo x > /tmp/f`, 3 of 16 escalations got a full machine.

| Option | Assessment |
|---|---|
| Emulators confirm no write | Least code. Every upload escalates, and writes fail during a shortage. Not built. |
| A slot runs each write before its reply | Exact, but a shortage stalls every writer. Not built. |
| One emulator for all connections of a visit | Votes and handoffs become transactions over several proxies. Not built. |
| **Emulators report their effects, and the visit stores them** | A replay only moves a session, so a wrong one costs a handoff. |

This page covers the session's side. [The state check](state-check.md) has the slot's.

## Decisions

**When a delta is appended.** At once, and not with its reply, so the commit overlaps the pacing and the capture log's sync. Only the write to the attacker's
socket waits for it. A delta waits for a vote on the oldest exchange of its channel; waiting for any vote would deadlock a pipelined client.
Backpressure is on input. On output, an upload would starve the other channels.

**Failover in the middle of a write.** The new emulator repeats deltas that the log has, and a rename cannot be applied twice.
Rewinding the log is too heavy, and a state check is impossible in a running command. So each delta has a fingerprint without its times,
and an emulator is promoted only with the same sequence. The session keeps one count and one hash, whatever the upload's size.

**Payloads.** The transcript has only the operations of other connections' deltas. A leg's writer streams the payloads from the log, one at a time,
so a login after a 50 MB upload transfers none of it.

**Overlap.** Without a slot, connections pass a token. The holder first gets a barrier through its emulator, so that the log has every write of its inputs.
Others apply a delta as soon as it commits. What remains is a timer's write that races with such a delta. A barrier after each delta detects that, and the
session closes without confirming it. Merging the two was rejected: two appends at one offset would lose a confirmed line.

**The move to one slot.** The first version dropped it, since overlapping emulators now see each other's writes. Two existing tests failed, rightly:
once one connection escalates, the other must replay its reads in a slot that has changed. So they still move while nobody has written, and [reunion-1](bugs/reunion-1.md) stays.
Under load, a test then showed that a reader's `sleep` took the slot before the writer did, which stranded the writer. A true reply no longer escalates in that case.

**A lost token.** The first version checked only that a majority answers. After a partition, a reply could then lack a write that another connection had confirmed.
Reading found that, and no test did. Commands and replies now wait until a majority confirms the token.

**Third-party decoys.** The first version only pinned the visit to its server. No returning Redis visit could then escalate, and three tests failed.
The log now gets the connections' transcripts, which an escalation replays in order. [An earlier log of requests](bugs/requestlog-1.md) caused six bugs because
its history was partial and unverified, and had to succeed. This one compares every reply, and gives up after an overlap or a write without a reply.
It omits idle time, like any replay, so a key that has expired unread returns in the slot.

**A slot that was still applying the log.** The first version promoted a slot that had only been sent the other connections' deltas, if no reply was due from it.
An independent tester (a model) lost files in three ways: by a second login, by a proxy's crash, and by a delta that failed. The simulator had checked what a leg was sent, not what it had applied.
A state check now follows those deltas, also where its verdict cannot count.

**A background job** is in no delta, so the next login missed it, as the same tester found. Its session is now handed off at the close. Without a free slot the job stayed invisible, which 8d213c5 had not done.
The emulator now describes each surviving job in a delta at the hang-up. Later emulators list it, and a slot starts it with its PID and ends it at its original time. `kill` needs a slot, since no
delta ends a job. Keeping the closed session until a slot is free was rejected: a login before that would miss the job, and its replay would then diverge.

**Commands that outlive their connection** used to run in a slot. The emulator now finishes them, for up to 10 minutes, after the socket has closed.
A command that the emulator refuses does not run at all if its client resets the connection before the handoff.

## Timing

The plan was to delete most of `timing.go`. Its rules for overlapping sleepers, held writes and the time of keys went. The others stay, because without them
a handoff would fail that works today: a wrong replay is detected, but with one full machine there is no second.

- Keeping the original delays in the first replay makes a handoff after `sleep 100` and Ctrl-C take as long as the attacker had waited. They apply after a divergence.
- A slot is followed through each sleep of a command's first 2 s with a barrier.
- A first version ignored the mark of a sleep on a terminal's echo, and a second that sleeps of up to 200 ms have none. Both sent Ctrl-C before a `cd`.
  The slot was rejected each time, where 8d213c5 had misplaced the next write.
- A late replay backdates the files of a new account, which the check took for a difference. An independent tester (a model) found that.
- A check after every write tripled the replay of 2,000 commands. A slot that lags is now checked once.

The check does not cover shell variables, or a command that is running at the handoff.

## Size and cost

The cut-over removed 2,758 lines of product code and added 1,403. Of those, 1,957 were whole files: the copy, the backups, their restoration and their rules.

An uploaded byte is in the capture log on two machines, in the transcript's spill file, and in the visit's log on two owners. It crosses the network
to the emulator, back as a payload, and to both owners. A follower stores it once more. Before, it was in the capture log, the transcript, one backup and a slot.

One run on a 32-core AMD EPYC VM at a load average above 100, so these are upper bounds, and no comparison with 8d213c5 was possible:

| Session | Writes | Trigger in the same connection | Trigger in the next |
|---|---|---|---|
| 2,000 terminal lines that each create a file | 21 and 26 s | 27 ms | 317 ms |
| 50 MB on stdin | 1.4 and 1.5 s | 22 ms | 613 ms |

800 writing visits in 8 s, with one full host, left no slot behind, and all 16 escalations among them committed.

## The simulator

`test/simulator` has a model of the log, the token and another connection. It checks that each confirmed write is committed before its reply, once, and by the
delivering leg on top of exactly the log's state; that every leg gets the other's deltas in order; and that a slot which has silently lost a write is not promoted.
It was written after the mechanism's first version, and before its first run. It found:

- a handoff for another connection before the first primary had attached;
- a hold without a deadline while the token was away;
- in 7 of 100,000 seeds, a handoff that waited for deltas which only a primary could take, after two had crashed;
- in 1 of 100,000, a voter that won although its timer's write had followed another connection's, unlike in the log.

Six mutants of the deltas' code are part of `TestSimulatorFindsMutants`.

## Rules in detail

How the writes of a visit reach its log and its slot:

A replay moves a session, and never stores data. An emulator describes each change as a delta, which no trusted node parses.

1. The primary's deltas are appended to the [visit's log](../docs/visits.md). A later reply waits for their commit, at the same time as for the capture log.
   A delta waits for a vote, and input waits while 4 MiB are uncommitted.
2. A cheap session takes input and appends only with its visit's token, which one connection holds at a time. It first gives its emulator the deltas of other connections,
   which enter the transcript, so that followers apply them at the same offset. Only a slot gets the contents of large files, streamed from the log.
3. A follower also gets the primary's deltas. It takes their times and volatile contents, and [compares](../docs/full-machines.md#the-state-check) its files and
   its shells' directories with them. A slot does that once: at the handoff, or before a command, job or transfer that may still run then. That check travels ahead of the next input. A difference is a divergence. A command that is still running at
   the handoff is verified only by its output.
4. An emulator can replace another only if it has emitted the same deltas. Only its further ones are appended.
5. A handoff makes its slot the visit's by compare-and-swap on the log's version, once that has acknowledged all deltas, and before its first byte.
   That takes one round, since the owners give their promise when the replay starts. A successor whose checkpoint precedes the handoff undoes it.
6. A session that leaves a background job is handed off at its close. Otherwise, or without a slot, the emulator hangs up its terminals, describes the surviving jobs in a delta, and finishes commands that may write, for up to 10 minutes.

A session escalates at half of its visit's quota or of its transcript limit. A third-party decoy emits no deltas, so its visit is
[pinned to it](../docs/visits.md#limits).
