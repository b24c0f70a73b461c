# Takeover against its goals

This follows [the commit protocol](commit-protocol.md) and [the takeover of busy sessions](busy-takeover.md). All figures are single runs with the shipped timeouts, on 8 cores of a shared
32-core AMD EPYC VM whose other cores had load averages of 50 to 200.

## Stalls

144 SSH sessions (idle, back-to-back commands and uploads, on both tiers) went through a fault of 8 s. All survived with correct replies. The figures are the longest stalls.
The Python clients share the cores, and even idle sessions wait 0.1 to 0.2 s for a reply.

| Fault | Goal | On the faulty node | On the others (goal 0.25 s) |
|---|---|---|---|
| Proxy killed, paused, cut off | 1.5 s | 0.46, 0.83, 0.69 s | 0.23, **0.26**, **0.33** s |
| Cheap host paused, cut off | 1 s | 0.61, 0.63 s | 0.16, **0.29** s |
| Full host paused | 3 s | 2.21 s | 0.21 s |
| Agent paused, cut off (two runs) | 3 s | 1.69, 1.83, 1.84 s | 0.21, **1.54**, **0.26** s |

The 1.54 s were one cheap session that appends to its visit. A member decided only once, 80 ms after a request, whether to leave a silent holder, and stayed for 1 s if the third owner
was late at that instant. A model test showed that, and the member now decides again at 200 ms. That this caused the measured stall is a guess.

60 SMTP sessions on three proxies, with lighter clients, had a longest stall of 0.11 s without a fault:

| Fault of one proxy | On it | On the others | Sessions that moved |
|---|---|---|---|
| Stopped for 80 of each 100 ms (two runs) | 0.16, 0.46 s | 0.14, **0.44** s | None |
| Eight pauses of 250 ms | 0.47 s | 0.15 s | None |
| Eight pauses of 600 ms | 0.42 s | 0.15 s | Its own, once |
| A pause or a partition of 3 s | 0.43 s | 0.15 s | Its own |

The 0.44 s also hit a new connection on a healthy proxy, and have no known cause. A first version of this check showed 1.9 s, which was the emulated Postfix's delay after 100 `HELO` commands.

## 2,000 sessions on one proxy

Each SMTP session sent a command every 500 ms, and had a primary and a spare emulator. None was lost in any run.

| Build | Cheap leases | Kill | Pause | Partition |
|---|---|---|---|---|
| Resumes time out after 300 ms | 6,000 | 0.75 s | 1.22 s | 1.35 s, and 1 session over 5 s |
| The same, on the saturated cores | 6,000 | 2.08 s | 2.53 s, and 38 over 5 s | 1.99 s |
| Resumes end for an unresponsive host | 6,000 | 1.10 s | **1.63 s** | 1.25 s, and 4 over 5 s |
| The same | 8,000 | 0.81 s | 1.41 s | 1.23 s |

These are the p99 of each session's longest stall. On the saturated cores, up to 398 resumes timed out although their hosts were healthy, and each became a replay.
A lost proxy's spares keep their leases for 10 s, and the successor opens its own, so 6,000 leases were exhausted. A session that needs a replay then waits for that expiry.
That remains for a session whose emulator is ahead of its checkpoint, if the cheap tier is more than two thirds full. Untried: refuse spares before primaries.

## Sessions that were reset

| Case | Change |
|---|---|
| TLS with a CBC suite | The record layer has those suites, from TLS 1.0 on. |
| Half-closed | The checkpoint has the FIN. Linux restores only established sockets, so the successor's socket starts after the FIN, and its gate reports the end. SSH still ends at a half-close, as sshd does. |
| Just after the login | [login-loss](bugs/login-loss.md) |
| Packet-spliced, or without a standby | None. |

## Schema

A test with stored checkpoints would cover only the fields that one session uses, and needs a lab to renew them. A stored description of all types is checked against the current structs instead.
One stored encoding fixes the format itself, and `TestDrainMovesEverySession/ebpf` moves live sessions to a build with six changed structs and back.
