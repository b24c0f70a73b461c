# The simulator and the fault tests

## Problem

The unit tests of `internal/session` each follow one interleaving on one channel. Handoff, votes and failover
share one promotion mechanism, so the risk lies in their combinations, which nobody enumerates by hand.

## Design

`test/simulator` runs the real `session.Machine`, transcript, verifier and `replica.Tracker` in virtual time.
The attacker, decoys, links, disks and the proxy's glue are models. One seed determines a session with up to four
concurrent clients (requests, exec channels, terminals, a shell on a pipe) and up to four faults.

- **The checker has its own model.** It derives the owner from log records, durability from the model's disks,
  and coherence from what the owner produced. It shares no comparison code with the product.
- **Three profiles**, because always aborting satisfies every safety invariant. Without faults each handoff must
  commit. With recoverable faults each input must be answered. With arbitrary ones the session must end.
- **Faults are placed by task index**, not by time, so that they fall inside handoffs and votes.
- **The verifier is the real one.** It takes 24% of the CPU time, and two of the bugs lay in how it was called.

Not modelled: containment, the TCP ACK gate, the packet splice, goroutine races, the capture store and its repair,
and competition between sessions (evictions and refusals are drawn instead). Output is split anywhere except inside
an identifier or a giveaway. `test/faults` covers the real glue, with real processes.

## Bugs found

All unit tests passed when the first run of 20,000 schedules gave 360 violations.

| Invariant | Schedules | Cause | Fix |
|---|---|---|---|
| Slot of a primary is retained | 108 | Failover on a full machine did not retain the new slot | Retain it |
| Session ends | 62 | An input that crashes every decoy caused failovers without end | Close after 5 with no output |
| Identifiers stay valid | 59 | A name from an unfinished reply was replayed untranslated; that follower could then answer | Compare delivered lines before each command |
| Inputs are answered; handoffs commit | 65 | A partial reply with an identifier matched only if both sides were cut at the same byte. Also, a half-close cut off the replies to type-ahead | Cut the follower's reply at the same line (`partial.go`); wait for the decoy's close |
| Old primary closes after the commit | 42 | A late primary became a voter and was released as one | Retire it instead |
| Rules choose the reply | 24 | A second vote or a failover replaced an elected reply that was still queued | Later votes wait; a failover repeats the vote |

The next run showed that an upload on another channel released the voters of an undecided vote. Writing the
checker showed that no write waited for the record that names the first primary. The fault tests showed that an SMTP
connection past the limit was closed without Postfix's `421`.

Two violations were **not fixed**. Both end safely, and the simulator now excludes them:

- Failover on a full machine fails for a script on a shell's stdin with volatile output, since that output cannot
  be attributed to a command (1 of 20,000). The session closes, as it does after type-ahead.
- A shell on a pipe is one exchange. With both an identifier and over 1 MiB of output, its handoff aborts
  (1 of 300,000).

One more exemption was added after a violation: when a vote is decided on the prefix of a streaming reply, a
giveaway in the rest is not detected, even if a failover supplies that rest.
A [second reader](promise-check.md#second-reading-of-the-changed-checks) narrowed all three.

## Results

Hardware: a 32-core AMD EPYC virtual machine, shared with other work at load averages of 50 to 230.

`go test ./test/simulator -v -schedules 1000000` passed in 465 s on 4 cores (`GOGC=1500`). It had 1.2 million
faults, 357,550 handoffs, 1.1 million votes and 210,041 failovers. The default is 10,000 schedules.

`test/simulator/mutants` plants eight bugs through `-overlay`, and each must violate the expected invariant within
3,000 schedules. Two copies on one machine showed in only 2 of them while durability was checked at writes alone,
so it is now also checked when a batch completes.

`go test -v ./test/faults` takes 23 to 44 s. Its proxy dies at 20 points of a handoff or vote: an overlay build
matches a pattern against each session's effects and sends itself SIGKILL. Ranges of five runs:

| Measurement | Time |
|---|---|
| New connections fail after a proxy is killed | 107 to 200 ms |
| The same after a pause or partition | 410 to 500 ms |
| Leases of a paused or partitioned proxy expire | 4.7 to 5.2 s |
| Cheap primary is replaced after its host or agent is killed | 25 to 83 ms |
| Full primary, the same | 48 to 304 ms |
| Either, after its host is paused or partitioned | 1.6 to 1.9 s |
| First vote and handoff after all nodes restart | 1.3 to 2.3 s |

On 2 shared cores the suite passed in 130 s, and connections failed for 1.2 s after a pause.

A proxy with 2,155 to 2,233 spliced SMTP sessions died with a commit in flight. The log accounted for every reply,
all sessions of the other proxy continued, and no agent or decoy host kept a slot. The test's first version expected
no speculative followers and saw 391 among 400 three-command sessions. It now turns them off. The likely cause is
feedback: load raises the learned latencies, and with them the replay debt and the number of followers.

## Open

- A paused decoy host stalls its sessions until the 2 s heartbeat timeout, which an attacker can notice.
- A single primary that hangs on a live host is not replaced, because it looks like a long command.
- Identifiers are learned only from unfinished replies of up to 64 KiB, and only from whole lines.
- Killing all nodes leaves the page cache intact, so the restart test is not a test of power loss.
