# Packets and wakeups between nodes

## Problem

On separate VMs a packet costs a proxy about 35 µs, and its links to agents and capture nodes carried two thirds of
its packets. A capture of one agent's links under `peak.yaml --scale 0.02` showed that 39% of the small packets were
pure TCP ACKs, and that half of all opens were probes, each followed by a reset. An emulator's data, exit status
and close already shared a packet. In profiles of agents and capture nodes, switching and waking threads was 25 to
33%, and copies and ciphers were 2 to 5%.

## Changes

The figures are from an idle KVM guest with 32 AMD EPYC vCPUs: `peak.yaml` at scale 0.02 with a short ramp, unpaced,
18 s measured, three alternating runs. "After" is cb0fadc with only the commits of this page up to a51c8b3.

| | Before | After |
|---|---|---|
| Agents, CPU ms per second | 341, 342, 360 | 225, 209, 220 |
| Capture nodes | 642, 652, 682 | 610, 574, 605 |
| Proxies | 862, 876, 917 | 830, 780, 818 |
| Added delay, p50 ms | 1.43, 1.41, 1.51 | 1.33, 1.21, 1.31 |
| The same, p99 ms | 4.09, 3.38, 3.62 | 3.43, 2.77, 3.08 |

The changes were not timed apart. Each row has the median of the counter that its change acts on.

| Commit | Change | Counter, per second | Before | After |
|---|---|---|---|---|
| 84b587b | An agent's lane reader copies a message to the other link and writes it | Agents' context switches | 6,018 | 3,405 |
| 84b587b | A status report replaces a heartbeat | Packets on control connections | 171 | 133 |
| 8362c72 | Batches and acknowledgements are sent and handled without a goroutine switch | Capture nodes' context switches | 15,342 | 13,796 |
| | | Proxies' context switches | 16,443 | 15,657 |
| f16501c | End frames wait up to 15 ms for another frame; no reset after a refusal | Small data packets to agents | 420 | 398 |
| 06729fa | Bulk input is answered on the bulk lane | Pure ACKs to agents | 387 | 220 |
| 05ac867 | An SFTP window grant travels with a reply | Grants in a packet of their own, per MiB (by construction) | 16 | 0 |
| 1d716d1 | Log flushes are spaced by half of their latency, up to 4 ms | Not measured: it acts only above 2 ms | | |

In all, the proxy-agent links lost only 7% of their packets, and the capture links none. What remains is one packet
for each request and reply, and one ACK for each write that exceeds a segment. Capture has the most: an SSH handshake
alone waits for the log at each of its round trips.

## Bulk transfer

`decoybench peers` on the same guest, three alternating runs, in Gbit per CPU second. Each row adds to the one above.
SMTP cells are the better of two rounds.

| | SMTP | SFTP, AES-GCM | SFTP, ChaCha20 |
|---|---|---|---|
| cb0fadc | 1.13, 1.34, 1.27 | 1.01, 1.20, 1.17 | 0.88, 1.04, 1.08 |
| Up to a51c8b3 | 1.20, 1.31, 1.06 | 1.07, 1.02, 0.86 | 0.92, 1.06, 0.95 |
| Log batches of 256 KiB | 1.21, 1.28, 1.19 | 1.04, 1.26, 0.91 | 1.04, 1.14, 0.98 |
| Trial: CUBIC instead of BBR, and SMTP reads of 256 KiB | 1.51, 1.45, 1.31 | 1.30, 1.28, 1.25 | 1.28, 1.25, 1.16 |
| The peer, over all runs | 2.93-3.90 | 1.85-2.30 | 0.99-1.16 |

BBR paces with a timer interrupt for each segment, which is why `netio` dials with another algorithm. The larger SMTP
read was not kept: it takes four times the memory, and SFTP gained as much without it.

The second row shows no gain, and may be a small loss. Two of its changes do gain in isolation, on a busy machine:

| Change | Before, MB/s | After |
|---|---|---|
| Transcript spilled with `writev` (687b557) | 1,143, 1,003, 1,110 | 1,024, 999, 1,156 |
| And aligned to 128 KiB, which gives the page cache large pages (3807e63) | | 1,329, 1,649, 1,809 |
| Cleartext input matched in a pooled buffer (a51c8b3) | 4,646, 5,006, 4,770 | 32,189, 25,061, 26,135 |

8362c72 also sent large batches from the lane's goroutine, which limited a writer to one core. 4e43b62 restricts that
to 64 KiB. In five alternating runs on 5 cores and tmpfs, `BenchmarkUpload` rose from 615-693 to 722-886 MB/s.

With all other work up to 4e43b62, including unpaced sockets and reused upload buffers, these are the ratios to the
peer in three alternating runs on 5 cores of a **busy** guest:

| | SMTP | SFTP, AES-GCM | SFTP, ChaCha20 |
|---|---|---|---|
| cb0fadc | 0.33, 0.37, 0.33 | 0.42, 0.42, 0.44 | 0.75, 0.86, 0.86 |
| 4e43b62 | 0.55, 0.46, 0.47 | 0.59, 0.68, 0.62 | 1.19, 1.33, 0.99 |
| Goal, missed | 0.7 | 2 | 2 |

At 687b557, a saturated upload spent about 30% in the kernel's send path, 18% in TLS, 12% on the transcript and 4% on checksums.

## Not built

- **Kernel TLS.** The test kernels lack it.
- **AES-GCM with VAES, or one encryption for both log copies.** By the profile they would save 10% and 6%. Both need
  a record layer of our own in place of `crypto/tls`.
- **Chain replication** of bulk batches would save about 14% of a saturated proxy, and a quarter of its bytes at peak
  load. It adds a hop, and makes one node's stall look like two.
- **Direct I/O.** `O_DIRECT|O_DSYNC` took 0.37-0.46 ms for a 128 KiB append, against 0.67-0.69 ms for `write` and
  `fdatasync`, and `fallocate` made it slower. For a 4 KiB overwrite, on which replies wait, it was 0.17-0.19 against
  0.19-0.23 ms. The sync frame, which must survive a kill, would need a second disk write, and the indexer would
  lose the page cache.
- **Another congestion control for latency.** Over an emulated path with a round trip of 3 to 13 ms, BBR, CUBIC and Reno
  were within 1 ms of each other at p99.
