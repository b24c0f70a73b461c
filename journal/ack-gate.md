# The ACK gate

## Problem

Replies waited for the capture log, but the kernel acknowledged bytes on arrival.
With the filter removed, a capture on the attacker's side showed ACKs ahead of the
second sync: 1 of 210 in lockstep SMTP, 36 of 46 in a 4 MiB upload, and 46 of 71 in
full duplex. With either filter the count is 0 in all three, over IPv4, over IPv6
and with 1% loss, and when the proxy is killed during an upload.

## Choices

**One policy, two filters.** The eBPF program copies the header of each early ACK
into a ring buffer, so both filters feed the same ordered list in Go. The
alternative, one saved header per flow in shared memory, needs a sequence lock and
cannot tell the process that an ACK is waiting. It was not built.

**No state before `accept`.** A flow created at the SYN-ACK would let a SYN flood
fill the table. The proxy reads the first sequence numbers with `TCP_REPAIR`
instead, and keeps the latest ACK of each unknown flow in a bounded table. A SYN-ACK
only deletes an older flow with its tuple, whose watermark would otherwise apply.

**Backpressure by `MSG_PEEK`.** Reading ahead into a buffer only moves the point at
which the socket holds unlogged bytes. Peeking logs them and leaves the window to
the kernel. With the decoy paused, the window closed after 123,715 bytes with
everything acknowledged, under both filters. A trace with no filter had the same
ACK numbers and windows. All runs, that one included, had one retransmission: a tail
loss probe during the kernel's own 40 ms delayed ACK.

**The FIN after a close** takes one sequence number. Adding 1 to the last watermark
would also cover a data byte that arrives just before the close. So the proxy shuts
the socket down, which turns later data into a reset, logs what is left, and only
then adds 1.

## Cost

The figures below come from `sudo go test ./test/packet -run '^$' -bench Modes -benchtime 1x`:
median and range of three alternating runs. The machine was a 32-core AMD EPYC VM
with Linux 7.3, **shared with other work at a load average of 33 to 78**, so only
the ratios of CPU time are informative. CPU time is the proxy's, and includes the
lab's forwarding of the packets that it sends.

| | No filter | eBPF | NFQUEUE | eBPF, packet splice |
|---|---|---|---|---|
| CPU µs per exchange, at 800/s | 767 (634-772) | 819 (629-838) | 989 (806-1,025) | 1,066 (1,002-1,230) |
| Exchange p50, ms | 2.6 (2.0-6.6) | 2.3 (2.2-2.9) | 3.9 (2.2-10.5) | 3.6 (1.9-7.5) |
| Exchange p99, ms | 15 (9.0-244) | 9.9 (7.4-18) | 18 (11-639) | 47 (6.7-70) |
| CPU ms per short SMTP session | 5.1 (4.0-5.3) | 5.6 (5.1-6.6) | 8.4 (6.8-8.8) | not spliced |
| CPU s per Gbit, SMTP upload | 1.9 (1.4-2.3) | 2.4 (2.2-2.8) | 2.8 (2.3-3.2) | 4.9 (3.8-5.6) |
| Gbps of that one session | 0.40 (0.22-0.42) | 0.33 (0.27-0.34) | 0.25 (0.16-0.40) | 0.26 (0.16-0.34) |
| CPU s per Gbit, pipelined Modbus reads | 15 (12-15) | 14 (12-17) | 14 (14-18) | 33 (27-37) |

Another series ran at a load average
above 200. Medians of proxy CPU time, relative to no filter:

| | eBPF, load 33-78 | eBPF, load 200+ | NFQUEUE, load 33-78 | NFQUEUE, load 200+ |
|---|---|---|---|---|
| Exchange | 1.07 | 0.94 | 1.29 | 1.02 |
| Connection | 1.10 | 1.07 | 1.65 | 1.47 |
| Upload | 1.24 | 1.10 | 1.48 | 1.12 |

One proxy's share of the peak (800 exchanges/s, 140 connections/s, 0.3 Gbps) adds up
to 1.9 cores with no filter, 2.2 with eBPF and 2.8 with NFQUEUE, so eBPF is
preferred. The baseline still registers flows and flushes wire records at once; the
cost of those is not in the ratios.

Not established: the limit of 5 ms added at p99. On the shared machine the baseline's
own p99 ranged from 9 ms to over 1 s. Three more runs at a load average of 13 to 35
gave a whole exchange a p99 of 4.4, 10 and 67 ms with eBPF, against 7.9, 4.6 and 28 ms
with no filter. No run had a WAN round trip or a non-Linux client.

## Wrong guess

The first backpressure test never saw the window close. I blamed receive buffer
autotuning for counting peeks and locked the buffer around them, with no effect.
The test had paused the wrong decoy host. The lock was removed.

## Rules in detail

The two filters:

| | `ebpf` | `nfqueue` |
|---|---|---|
| Needs | `CAP_BPF`, `CAP_PERFMON` and `cls_bpf` in addition | `xt_NFQUEUE` and `nft_compat`; works in a user namespace |
| Segment with a durable ACK | Passes in the kernel | Passes through the proxy |
| Input that is in order | Passes in the kernel | Passes through the proxy |
| Early pure ACK | Dropped, and sent again later | Held |
| Data with an early ACK | Passes with the ACK lowered; a pure ACK with the same IPv4 ID follows | Held |

When a session is not reading, the proxy logs the socket's bytes and leaves them there. The attacker sees the
shrinking window of a busy server. A segment that arrives out of order is logged before the kernel gets it.
