# The cost of a small exchange

## Problem

A saturated proxy core relayed 0.6 times as many Modbus exchanges as HAProxy. In its profile, the send of the reply
took 37%, mostly in the lab's switch and the attacker's TCP stack. The ACK gate took 12%, and goroutine starts,
stack growth and switches about as much. The rest was flat, and its hottest functions only follow pointers, which
suggests cache misses. Under `peak.yaml` at scale 0.02 the picture differs: the Go scheduler took 25%, its monitor
thread 9%, and the cryptography of SSH key exchanges about 1%.

All figures are from KVM guests with AMD EPYC vCPUs. "Idle" is one with 32 vCPUs and no other load. "Shared" is
5 vCPUs of a busy one.

## One core

`decoybench peers --duration 1s` without uploads, changed to alternate between proxy binaries in one lab. Each row
adds one change to 863bff4. Cells are the median and range of exchanges per CPU second, in thousands.

| Commit | Change | Modbus, idle, 6 rounds | Its p99 at 10,000/s, ms | Modbus, shared, 5 rounds | SSH, shared, 5 rounds |
|---|---|---|---|---|---|
| 863bff4 | Before | 13.0 (10.8-13.9) | 11.1 (5.6-381) | 11.9 (10.5-13.1) | 16.7 (16.2-19.8) |
| 962f29e | Held ACKs are released in batches after a yield; no peek timer during a read | 14.2 (13.5-16.4) | 7.7 (4.8-32.7) | 14.2 (13.2-14.7) | 16.9 (16.5-18.4) |
| a1555d9 | Workers replace the goroutines of legs and writers | 13.6 (12.4-16.3) | 8.1 (5.7-15.9) | 14.7 (13.0-15.8) | 18.1 (15.9-20.2) |
| 4bf5d1a, bed4c27, 3e840c1 | No timer per reply; the ACK's send bypasses the scheduler; the prefilter | 15.8 (14.5-16.4) | 8.0 (5.8-22.3) | 16.4 (14.2-17.4) | 17.4 (14.9-20.1) |
| 09e761c | At most 64 reads between polls of the network | 15.5 (11.1-17.1) | 4.7 (3.8-22.9) | 15.2 (12.7-16.4) | 20.1 (17.3-26.2) |
| | HAProxy, or the SSH relay | 20.8 (20.4-21.5) | 2.3 (1.6-2.9) | 20.9 (19.2-21.4) | 15.1 (9.0-19.3) |

Adjacent rows overlap, and the three commits in one row were not separated.

- **The workers** gave no measurable CPU gain, here or at `peak.yaml` scale 0.03 (3.7-4.0 CPU s before, 3.8-4.0
  after). They stay because an idle SSH session fell from 50.5 KiB (50.2-51.7) to 40.7 (36.4-41.7).
- **The read limit** exists because Go polls the network only when nothing is runnable, or every 10 ms. A saturated
  proxy read from all 2,000 sessions before it saw one reply. Its effect on the rate is unclear: another shared
  series gave 11.2 (10.1-11.5) without it and 14.7 (12.9-15.0) with it. It stays for the p99, which fell from 93 to
  16 ms in that series, although it rose from 7.4 to 9.0 ms in the table's shared one.

## Processors

While a processor is idle, Go wakes a thread whenever a goroutine becomes runnable. One proxy at scale 0.1 without
SQL, idle machine, 10 s, two runs each:

| `GOMAXPROCS` | Proxy, CPU s | Added p99 of about 250 exchanges, ms |
|---|---|---|
| 4 | 10.3, 12.1 | 3.5, 4.1 |
| 4, with 1 ms of timer slack for the monitor thread | 11.5, 11.3 | 4.2, 4.7 |
| 2 | 9.1, 9.4 | 4.2, 3.9 |
| 1 | 6.9, 7.1 | 4.8, 5.2 |

A fixed low count would prolong bursts and garbage collections, so 9ea4f33 adapts it. Shared machine, three
alternating runs, a fixed count of 5 against the adaptive one:

| Scale | Proxy, CPU s | Agents | Cheap hosts | Added p99, ms |
|---|---|---|---|---|
| 0.03 | 6.7-6.9 against 5.0 | 1.7-1.8 against 1.8 | 2.1 against 2.0-2.1 | 7.2-9.1 against 6.5-7.8 |
| 0.08, which overloads the lab | 7.9-8.2 against 7.0-7.5 | 2.9-3.0 against 2.6-2.7 | 4.5-4.7 against 3.9-4.1 | 79-143 against 76-103 |

By its thresholds, a proxy that uses over 1.1 of 4 cores keeps all four processors and gains nothing.

## Rules

The workloads replace the shipped rules, which hid their cost. One shipped giveaway rule scans every reply and has
no literal prefix. Testing for required literals first lowered `BenchmarkDefaultRules`, one command with a 1 KiB
reply, from 145-168 µs to 4.8-6.5 µs.

## Wrong guesses and failures

- **Huge pages** for the heap (69ec338, reverted) gave 13.1 (10.7-15.1) thousand exchanges against 14.7 (12.9-15.0).
- **The first comparisons ran one binary under seven names,** because a lab restarts nodes from its supervisor's
  path. They measure the noise: 9.3 to 14.6 thousand Modbus exchanges on the idle machine. Later ones checked
  `/proc/PID/exe`.
- **Classifying an input once** was not built: drawing a latency is 0.3% of the proxy under `peak.yaml`.
- **An event loop** that omits the read ending in `EAGAIN` was not built: all receives together are 4%.

## What remains

At 10,000 exchanges a second, 63% of the core is in sends. Of the core, 52% is the receive path of the lab's other
namespaces, which runs on the sender's CPU, and 8% is the state machine. Reaching 1.1 times HAProxy would need
about two thirds of everything besides the sends removed. An SSH connection costs about 1.5 ms, as before and
no more than in the SSH relay; a plain one costs 0.4 ms against HAProxy's 0.17.
