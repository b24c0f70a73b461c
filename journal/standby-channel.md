# The channel to a standby under load

## Problem

On two CPUs, 40 uploads of 25 MiB left a proxy without any standby in 74 of 102 samples, idle sessions included ([limits-4](bugs/limits-4.md)).
The [commit protocol](commit-protocol.md) had four causes: one connection for all commits, a release for delay, a return delay of up to 6.4 s, and a release before each change of standby.

The simulation had no bandwidth, no large commits and no check of who could adopt a session. With those, four scenarios failed on the old code.
Four of six mutations of the new code then survived it, since it checked a replica only when one was adopted. It now checks at each confirmation that at most one replica
could be adopted, and that this has every effect. That finds all six.

## The shape of the channel

| Option | Assessment |
|---|---|
| One connection, with a bound on unacknowledged upload bytes | Not built. A keystroke still waits behind the bound, and a commit larger than it cannot be divided. |
| A second complete channel for uploading sessions | Not built. It needs no new record, but a session must copy its transcript to change channels, and its commands after an upload would share the uploads' channel. |
| No copy of uploads; a successor reads the log | Not built. Proxies may not read the log, and an emulator's replay would wait for it. |
| **Large records as payloads on a second connection, which a later batch names** | Chosen. |

The second connection only stages bytes. Order, terms and ballots stay on the first, whose records are now at most 16 KiB, or 128 KiB while it has no backlog. That suits both designs for
[less latency](commit-latency.md#what-remains): small records can go to two standbys or travel with the log's batch, and payloads need not follow them.

A released standby slows no session. Its queue of payloads would grow without a bound, and a new term could begin before a commit that was already confirmed.
So a release discards the queued payloads and withdraws those sessions' states, and a copy follows in the next term. Sessions with only small commits are protected from that term's first batch.

A standby of 5e986ed4 has no second connection, and is not used. Sending it all records on the first worked in a mixed lab, but was removed: the link's new version keeps such a proxy out of the cluster anyway.

## Late or silent

The release timeout now runs from the latest acknowledgement. That alone is not enough: in the simulation and on two CPUs, a running standby is silent for over 150 ms now and then.

Doubling the timeout after each release was rejected, since a flapping standby would then stall its owner for each whole pause, which `TestFlappingProxyCausesNoCascade` forbids.
Both timeouts instead grow by eight times a moving average of the delay beyond one tick, with one bounded sample for each round trip, so that a pause barely raises it.
The takeover timeout must grow too, since an owner that gets no acknowledgement sends no heartbeat. Under the 40 uploads the average was 25 to 90 ms.

The return delay is gone. It protected latency from a flapping standby at the price of protection, and sessions now move away from a released standby at once if there is another.

## Changing the standby

The next standby gets the log while the present one still gets each commit. The present one then discards its replica, and the next gets the state.
A gap of one round trip remains. Two adoptable replicas would need one ballot for both standbys, which the faster of two standbys needs as well.

**Failed attempt.** At first a session also left a standby whose release was undecided. An owner that could send but not receive then ended its replicas, and never sent the states:
`TestSessionsOutliveTheirOwnerAndTwoCaptureNodes/deaf3` lost half of its sessions. A replica now ends only on a standby that answers or is released.

## Measurements

Four cores of a shared 32-core VM, with three proxies, 30 idle sessions and the shipped timeouts. Three of those sessions run `echo` five times a second.

| Load | Build | Samples without any standby | Uploads end after | `echo`, median and maximum |
|---|---|---|---|---|
| 40 × 25 MiB, two CPUs | 5e986ed4 | 74 of 102, 47 of 72, 39 of 87 | 45, 35, 37 s | 0.13 to 0.21 s; 0.67 s |
| | This change | 0 of 144, 0 of 102, 0 of 87 | 69, 43, 32 s | 0.11 to 0.24 s; 1.27 s |
| 4 × 100 MiB, three CPUs | 5e986ed4 | 0 | 11.7, 11.6 s | 0.02 s; 0.11 s |
| | This change | 0 | 14.1, 12.2 s | 0.02 s; 0.12 s |

The runs alternate, and the machine's load average was about 50, so the times are rough. The run of 69 s had cgo and debugging output. 5e986ed4 saves the replication of most uploads in the first rows.

With nine sessions typing and 40 uploads of 20 MiB on two CPUs, one proxy was stopped, killed, paused or cut off, once each. No session was lost, every upload had its size, and no reply took 2 s.
Up to 28 sessions, about the number of uploads that had lost their owner or standby, then had no standby for 6 to 12 s.

## What remains

- The standby writes a payload's log to its transcript while it applies the batch. A slow disk there still delays small commits, but no longer removes the standby.
- An adopted session has no standby until its transcript is copied, and its upload is not slowed meanwhile.
- Of 700 seeds, 402 stalls one session until the ballot's timeout of ten minutes. Its transfer's votes are split, and the standby dies before it gives up. The ballot's rules are unchanged.
