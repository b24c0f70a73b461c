# journal-7: a paused proxy's sessions stall for 30 s

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-7.

**Cause.** Its kernel answers, so the switch waited for `eviction_timeout`. A shorter one would reset the busy sessions of a proxy that is only slow.

On 8d213c5, a tester (a model) twice measured 55 s. The excess is probably the client's retransmission backoff, which was not confirmed.

**Failed attempt** (9d19fb0). After 2.4 s, the switch offered the flows to the backup and reset none. The tester's client had its reply after 3.3 s.
But an independent tester (a model) then lost sessions in short pauses that used to cost none:

- [fences-2](fences-2.md), which is fixed.
- fences-7: input goes to the decoy and the log in parallel. After a pause between the two, the checkpoint looks current, so the takeover closes the session and voids the executed command.
- fences-6: sessions closed if their agent was paused too.

Lost data is worse than a stall, so the early takeover was undone. After `eviction_timeout`, the session of fences-7 ends as any busy one does, and its unacknowledged command is still void.

**Rejected.** The backup could ask the decoy for its count of inputs before its claim. An owner that resumes can still forward one between that answer and the takeover of the lease.

**Second attempt, not adopted.** It restored the early takeover, and made the first input after a checkpoint wait until a later record is durable. A checkpoint that the log
confirms then has all of the decoy's inputs. With cheap SMTP sessions, on a shared machine:

| Run | Result |
|---|---|
| Idle sessions of a paused proxy | All continue on the backup |
| 12 pauses of 2.3 to 3.4 s, each with 100 clients that send every 100 to 200 ms | Up to 71 sessions moved, and none closed |
| The same without the new wait | None closed either, so this load does not show that the wait cures fences-7 |
| The proxy and both agents paused for 12 s | 0 of 40 closed |

The wait puts a sync before the decoy's work in most exchanges, and its cost could not be measured there. Full machines, spliced sessions and vote deadlines were not tried,
and no independent tester saw it. The first attempt had passed its author's tests too.

**Left to try.** That attempt, with a build that pauses between the two writes, and a measurement at peak load.

**Test.** `TestKnownIssueOfAPausedProxyThatStallsAnIdleSession` is expected to fail.
