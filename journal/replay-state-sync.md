# Moving a session by replay

## Problem

An emulator and a real machine share no state format, so the only way to give the machine a session's state
is to send it the same inputs. That takes time, its replies differ in clocks and identifiers, and the
attacker is waiting.

## What earlier systems do

These facts come from the project's survey of prior work. None of the systems was run.

| System | Approach | Consequence here |
|---|---|---|
| Honeybrid | Resets the old decoy, then replays packets; a payload mismatch has no effect | Keep the old primary until the commit is durable, and make every mismatch final |
| Cowrie's proxy mode | Chooses the backend at connect time | Nothing to copy for a switch in mid-session |
| Mvedsua | The original serves while a copy catches up; expected differences are declared | The follower, and typed fields as data |
| Pre-copy VM migration | Copies while the source runs, then pauses for the remainder | Replay debt, and the hold for the remainder |
| Remus | Holds output until the state behind it is replicated | The wait before each write, and before a new primary's first byte |
| COLO | Compares output by stream position, whatever the segmentation | Prefix comparison of unfinished replies |
| BASE, GoReplay | Map each replica's identifiers to the ones that the client saw | Translation for the rest of the session |

## Decisions

**The transcript is one list, and a follower is an offset into it.** At an input the follower sends it; at
the end of a reply it waits for its own end and compares. That gives lockstep in a pty and keeps the
client's pipelining in SFTP, with no protocol-specific scheduling. A voter and a replacement for a dead
primary are the same cursor.

**Promotion does not need every channel idle.** A pty's trigger is the Enter key, and by then the line's
echo has been delivered. Treating the echo as an exchange of its own fails, because an editing key has no
recognizable end of reply. Instead, an unfinished exchange is verified when the follower's output starts
with the delivered bytes. The same rule lets a shell without a pty hand off, and a failover finish half a
reply. The [simulator](simulator.md) later showed that such a prefix also needs typed comparison.

**An unsupported input holds the reply, not the input.** Asking the emulator first would cost a round trip
for every command. It always answers, and marks a guess. The guess is sent only if the handoff fails.

**The output commit is in the socket wrapper.** In the state machine it would have missed banners, login
failures and TLS alerts, which adapters write themselves.

**Two machines may diverge before a handoff is abandoned.** One divergence cannot tell a faulty machine
from an irreproducible transcript. The price is a second replay within the hold.

**A follower that is behind slows its session** by at most a factor of three. Its gain was not measured by
itself; with it, 2,000 commands with no think time hand off in the end-to-end test.

## Wrong guesses

- Replay debt was the sum of predicted latencies, and the prediction was zero for a class that had never
  been timed. A 181-command pty session then had no follower at its trigger and missed the hold. Each
  exchange now counts at least 0.5 ms.
- The latency of a mail was timed from its first body piece, so pacing learned the attacker's upload time
  and added 99 ms at the median. It now counts from the input that submits.
- Follower policy had no notion of overload; see [votes](votes.md).

## When to open a follower

`peak.yaml --scale 0.05 --warmup 90s --duration 120s` at commit 319edc5, with 102 escalations. Each row is one
valid run on 16 cores of a 32-vCPU guest, while a storm used the other 16 and the same disk.

| `follower_debt` | Unnoticed | Within 150 ms | Full-machine cost | Full-host CPU, s |
|---|---|---|---|---|
| 1 ns: warm everything | 98.0% | 100% | 6.13 | 189 |
| 2 ms, the default | 100% | 100% | 5.91 | 142 |
| 8 ms | 98.0% | 100% | 5.77 | 136 |
| 64 ms | 81.4% | 100% | 5.34 | 116 |
| 1 h: warm nothing | 39.2% | 89.2% | 0.37 | 11 |

The first row had 341 s of steal time and the others at most 13 s, so its two misses and its CPU time may not
be due to the setting.

The first default was 8 ms, on the guess that a short replay fits into the 20 ms budget. It ignores the time
to open the slot, and it saves little: long transcripts and uploads make up the cost, and they need a
follower at any useful threshold. For the same reason, the default costs only 4% less than warming everything.
