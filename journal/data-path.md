# The data path

## Problem

On separate VMs at a tenth of the peak, two proxies used 3.1 cores with 45,000 context switches a second each,
and added 21 ms at the median. Profiles showed system calls, packets and wakeups, not computation.

All figures below are from KVM guests with 32 AMD EPYC vCPUs.

## Changes

The gain of each change alone was measured with `decoybench peers --only ssh` on a **busy** machine, whose speed
varied twofold. Cells are the product's rate per CPU second divided by the SSH relay's in the same run, for
three runs. Only the first change and multiplexing stand out from that noise. The others rest on profiles and
on the combined result.

| Commit | Change | Exchanges | SFTP, AES-GCM | SFTP, ChaCha20 |
|---|---|---|---|---|
| 20eaa53 | Before | 0.39 0.47 0.58 | 0.28 0.35 0.39 | 0.48 0.57 0.71 |
| 28fd64c | `netio`: pooled read-ahead, one write for many TLS records, calls hidden from the scheduler; the gate's ring on the runtime's poller | 0.52 0.67 0.86 | 0.39 0.47 0.66 | 0.74 0.77 0.91 |
| 5b91e0d | An upload's small records join its bulk batch; bulk flushes 4 ms apart | 0.42 0.70 0.93 | 0.40 0.45 0.49 | 0.79 0.99 1.00 |
| ba3beb0 | The transcript's tail holds messages, not bytes (it helps followers, which this test lacks) | 0.46 0.55 0.81 | 0.39 0.46 0.48 | 0.79 0.88 0.97 |
| f647079 | Legs multiplexed on two connections | 1.27 1.49 1.61 | 0.38 0.41 0.56 | 0.81 0.84 0.85 |
| 1b3016d | 256 MiB of heap headroom | 1.01 1.09 1.26 | 0.34 0.39 0.60 | 0.60 0.93 1.03 |
| fda580d | No writer goroutine for a decoy's input | 0.68 0.87 1.27 | 0.35 0.37 0.47 | 0.76 0.81 0.85 |
| ab9097d | A held ACK travels with the reply | 0.95 1.11 1.52 | 0.39 0.41 0.49 | 0.87 0.89 0.96 |
| c2b5c9f | No peek while a read is pending | 0.75 0.83 1.20 | 0.42 0.47 0.76 | 0.85 0.96 1.13 |
| cb93e6c | A session yields after 256 KiB of input | 0.93 1.52 1.79 | 0.42 0.45 0.49 | 0.72 0.95 0.99 |

Together, on an idle machine: `peak.yaml` at scale 0.1 with a short ramp and no SQL, one proxy, `GOMAXPROCS=4`,
8 s measured, three alternating runs. Fixes to voter handling landed between the two commits as well.

| | 20eaa53 | cb93e6c |
|---|---|---|
| Added delay, p50 ms | 2.3, 2.4, 5.3 | 1.6, 1.6, 1.7 |
| Added delay, p99 ms | 18.0, 18.5, 37.2 | 8.6, 9.7, 10.6 |
| Proxy, CPU s | 18.5, 19.7, 19.7 | 15.4, 15.5, 15.7 |
| Agents | 11.4, 12.2, 12.4 | 8.1, 8.2, 8.3 |
| Cheap hosts | 15.6, 16.9, 16.9 | 10.9, 11.0, 11.4 |
| Capture nodes | 9.3, 11.4, 11.4 | 12.2, 12.3, 12.4 |
| Proxy's garbage collections | 60-100 ms each second | 35-70 ms each 7 s |
| Share of the proxy in dials | 8-10% | 0 |

Capture used more CPU than before. Its cost is per commit, not per byte: copying into the page cache was 11% of a node,
`fdatasync` 24%, and the Go runtime's monitor thread 16%. Two changes followed, each measured alone on the
same load without followers, for 5 s:

| | Capture, CPU s | Proxy, CPU s | Added p50 ms | Added p99 ms |
|---|---|---|---|---|
| cb93e6c | 8.2, 8.3, 9.1 | 8.4, 8.6, 9.1 | 1.31, 1.34, 1.47 | 2.7, 3.0, 3.6 |
| Timer slack of 500 µs on capture nodes | 6.5, 6.6, 7.1 | 8.2, 8.3, 8.9 | 1.23, 1.30, 1.41 | 2.9, 3.0, 3.3 |
| Flushes 1 ms apart, also with none in flight | 5.6, 5.8, 6.0 | 7.8, 8.1, 8.2 | 1.43, 1.49, 1.50 | 3.3, 3.4, 3.4 |

## Multiplexing

A connection per leg looked cheap, because connections were reused. On one core at scale 0.1, however, 55% of
the proxy went into TLS handshakes and the median delay was 1.7 s. A slow proxy hedges its opens and discards
connections whose close times out, and both cause more dials.

Legs are now channels with their own windows. Messages of 8 KiB or more take a second connection, and sequence
numbers restore a leg's order, so a replay does not sit in front of another session's keystroke. The price: a
lost packet delays all legs on its connection, and a leg for the packet splice now dials when it is opened.

## Wrong guesses and failures

- **Fewer processors.** `GOMAXPROCS=2` cut the proxy's context switches from 13,000 to 2,500 a second, but it no
  longer kept up (one run, before multiplexing). The scheduler is still a fifth of the proxy at peak load.
- **Direct I/O** was the plan for the log until the profile above. It was not built.
- **Yielding** was meant to encrypt uploads while they are in the cache. Throughput did not change measurably;
  it stays because it bounds how long an upload keeps a processor.
- **The first comparison was wrong twice.** The relay was pinned to the last CPU, where disk interrupts took a
  quarter of its time, and a risky rule gave every Modbus session two voters.
- **Seconds of overload** produced 12 and 16 reported promise violations, before and after the first three
  changes. That evidence was not kept. Similar reports from the same code were traced to the checker, which
  confused two legs on one decoy.

## What remains

Later work is in [packets and wakeups](packets-and-wakeups.md).

In a saturated SFTP upload, TCP sends are 26% of the proxy, copies in user space 11%, TLS encryption 10%, and
the transcript's file 10%. Kernel TLS would remove two copies from each of the three sends. In small SSH
exchanges, the reply's way through the lab's kernel is 36% and the state machine 12%. Neither kernel TLS nor an
event loop was built.
