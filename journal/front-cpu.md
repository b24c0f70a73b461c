# CPU time of proxies, capture nodes, agents and cheap hosts

## Problem

At a quarter of the peak these four roles took about 430 CPU seconds in 45 s, and the goal was half of that.
`decoybench peers` missed its three goals by factors of two to three.

Unless stated, figures are from 8 vCPUs of a **busy** AMD EPYC guest (load averages of 35 to 115 on its 32), with one proxy,
`peak.yaml` unpaced, a ramp of 8 s, and no burst or fault. Separate runs differ by more than most changes, so there are two methods:

- **Switched:** a trial build turns each change on or off every 500 ms, by its own bit of a hash of the time. One run of 60 to 80 s
  at scale 0.05 to 0.07. Differences under 3% are noise, and so are all differences at p99.
- **Paired:** two labs run the same sessions at the same time on the same CPUs. One run of 20 s. Roles that a change does not touch differ by up to 4%.

## Profile and roofline

The profiles are flat. In a proxy, apart from the kernel's wakeups, no function has over 2.5%.

| Role | Cores at scale 0.05 | Largest parts |
|---|---|---|
| Proxy | 0.81 | Sends 25%, half of them through the lab's switch and attackers; the log's writer 17%; state machine 14%; links 11%; handshakes 9%; scheduler 9%, or 20% from 1.2 cores on |
| Capture | 0.51 | `fdatasync` 28%, writes 11%, scheduler and monitor thread 23%, acknowledgements 13% |
| Cheap hosts | 0.40 | Emulation 38%, sends 10%, the benchmark's journal 8% and the monitor thread that it wakes 4%, growing stacks 4% |
| Agents | 0.15 | Scheduler 24%, sends 18%, JSON 7% |

Code runs several times slower here than in a loop, presumably because caches are cold after each sleep. A saturated proxy spends about 0.1 ms on an
SSH exchange with its system calls. At scale 0.06 it gets about 2,100 requests, upload writes and handshake messages a second, which would be
0.2 cores at that price, and takes 1.2. It makes 6,300 context switches and 34,000 system calls a second. So the roofline is a fifth of the
cost, but only batches reach it, and a session's messages are too far apart to form them. Ciphers are 2%, and copies 3%.

## Each change by itself

| Change | Method | CPU | Delay at p50 | Kept |
|---|---|---|---|---|
| A capture node commits small batches on the receiving goroutine | Switched | Capture -11% | None | Yes |
| Interactive batches 2 ms apart, not 1 | Switched, twice | Capture -17% and -16%; proxy -7% in the second run (the first also switched processors) | +0.6 ms | After batches of several sessions |
| Uploads to emulators share flushes that are 3 ms apart | Switched | Cheap hosts -4%, proxy -1% | None | Yes |
| Stacks of legs and emulated programs grow once | Profiles | Growing falls from 4.0 to 1.7% of cheap hosts | | Yes |
| The next `encoding/json` decoder, stacks of visit members, and timer slack on agents; not timed apart | Paired, `field.yaml` at scale 0.015 | Agents -17%, proxy -1% | None | Yes |
| Profile-guided optimization, from proxy, capture node and agent under three workloads | Paired | 0% in each role | None | No: each build takes 6 more CPU minutes |
| Huge pages for code and constants | Paired | -1% | -0.2 ms | No |
| Huge pages for the heap too | Paired, on shared CPUs | About -4% | None | No: it is at the noise, and needs a repeated `MADV_COLLAPSE` |
| Two processors for a proxy that uses one core, not four | Switched | Proxy -15% | None | No: a fixed count prolongs bursts |
| One processor | Switched | Proxy -37% | +4.9 ms | No |
| One processor that polls only every 0.7 ms, as an event loop with interrupt moderation would | Switched | A further -3% | +5.6 ms | No |
| Any number of processors, with 0.45 × √n idle, in place of doubling | Switched | Proxy -1%; -8% on overloaded CPUs | None; +6 ms there | Yes, see below |
| Two processors for a capture node, not 32 | Switched | Capture -4% | None | No: two syncs would occupy both |
| Bulk batches 8 or 12 ms apart | Switched | None | | No |
| No wakeup of the log's lane while its spacing timer runs | Switched | None | | No |
| The lane sends bulk batches itself, unless they are full | Switched | None | | No |
| A session flushes the link to a local emulator itself | Switched | Proxy -1% | | No |
| A connection joins its visit at its first authentication attempt | Paired, `field.yaml` | None | Logins +0.8 ms | No |

The JSON decoder alone takes 3.5 µs for an open request in a loop, against 7.6.

On 8 vCPUs the number of processors has little room. On an idle 32-core guest, at scale 0.25 with a ramp of 12 s and 25 s measured,
three alternating runs had no violation. Both columns have the other kept changes.

| | eea38d1, which doubles and halves | Single steps |
|---|---|---|
| Seconds that the VM waited for its host's processors | 50, 5, 2 | 2, 3, 2 |
| Proxies, CPU s | 136, 131, 127 | 125, 118, 117 |
| Cheap hosts | 59, 54, 54 | 57, 53, 52 |
| Capture nodes | 52, 38, 38 | 40, 36, 36 |
| Agents | 22, 19, 18 | 21, 18, 20 |
| Added delay at p50, ms | 6.4, 3.6, 3.4 | 4.0, 3.6, 3.7 |
| Added delay at p99, ms | 47.0, 9.2, 8.1 | 11.5, 8.9, 8.3 |

Both goals are missed: the four roles still take 9 cores, where the goal was under 5, and the delay at p99 is above 5 ms.

## Wrong guesses

- **That goroutine handoffs can be removed one at a time.** While a processor is idle, the first handoff of an event wakes a thread, and
  the others cost little. Only the capture node lost all of them, and only it gained.
- **That connections without a login make visits expensive.** A password guess needs the visit too, so only banner scans, a sixth of the connections, can do without.
  With visits, agents take about five times the CPU: a quarter is JSON, a tenth syncs, and the rest is mostly views and their frames.
- **That uploads cost by the byte.** Alone, 21 MB/s took 1.7 cores of the four roles, or 2.5 ms for each 32 KiB write. Its bytes are about a tenth of that.
  A paced upload's writes are 32 ms apart, so merging them would need a delay that the attacker sees.

## Not built

| Change | Estimate from the profiles | Why not |
|---|---|---|
| Direct I/O for the log | Capture -14% | The sync frame would need a write of its own, or be lost in a kill. Readers would lose the page cache. |
| A Unix socket without TLS to the local capture node | 2.5% of the four roles; 12% of a saturated upload | It needs a setting, and a partition in a lab would no longer cut a proxy off. |
| A Unix socket to a local decoy host | Cheap hosts -8% | It would bypass the host's containment rules. |
| A journal of stand-ins in mapped memory | Cheap hosts -9% | Only benchmarks have that journal. |

## What remains

A proxy that needs more than one processor pays a fifth for the scheduler, and one that has a single processor queues. Several proxies of one
processor each would avoid both, but each has its own flushes and syncs. The rest is the number of messages: a log wait for each round trip
of a handshake, and three log records, two link frames and a held ACK for each upload write.

In `decoybench peers`, a saturated upload spends a quarter of the proxy on encrypting and sending the log's two copies, a fifth on the transcript's
file, and a quarter on the link. A small exchange spends about a quarter in its reply's way through the lab's kernel. No change here addresses those.
