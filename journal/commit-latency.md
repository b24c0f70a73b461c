# What a standby adds to a reply on a real network

## Problem

On 224 cores, [90357fc8 added 14.9 ms to the median handoff](where-the-time-goes.md), and release 8d213c5 9.7 ms on the same machines. An ordinary command added
10.5 ms instead of 6.6. Loopback had hidden that, since a round trip there costs almost nothing.

The first guess was that a reply waits for the confirmation of its input's ACK commit before its own commit may start. A separate run with only that changed was **worse**,
at 17.0 ms, but the network's floor had risen from 5.0 to 6.4 ms meanwhile. Separate runs cannot resolve such changes.

## Five changes in one run

A trial build switched each change on or off every second, by independent bits of a hash of the time, and timed one in eight commits with output. The run was `peak.yaml` at scale 1, unpaced,
for 150 s on 16 front machines and 12 full hosts, all 8-core AMD EPYC VMs. Cells are off, then on, in ms. The first four rows count only the seconds in which replies waited for the standby.

| Change | Command, p50 | Command, p95 | Handoff, p50 | From output to release, p50 | Kept |
|---|---|---|---|---|---|
| A commit starts before earlier ones are confirmed | 12.9, 11.9 | 56, 50 | 17.7, 17.9 | 7.0, 6.8 | Yes |
| No spacing of the log's interactive batches | 12.2, 12.5 | 52, 55 | 17.9, 17.0 | 7.1, 6.6 | No |
| A commit does not wait for the log's next batch | 12.0, 12.8 | 54, 51 | 17.1, 18.4 | 6.8, 7.0 | No |
| An ACK's commit waits 15 ms, not 2 | 12.4, 12.2 | 54, 52 | 17.3, 18.1 | 7.0, 6.7 | No |
| No wait for the standby. This is unsafe, and only bounds the gain | 12.3, 9.8 | 53, 43 | 17.7, 13.8 | 6.9, 5.0 | No |

Differences of about 1 ms in the clients' columns are within the noise: the second and third rows disagree with their own last column.
The first change is kept for what the proxies measured directly. With it, 21% of the commits start behind another, and an output's wait for the start of its commit falls from 14.7 to 5.3 ms at p95.
At most four commits are unconfirmed, and an upload's stay exclusive, since they gain from being large.

The handoff did not gain, because the session machine held a new primary's reply until the promotion was confirmed, and only then logged it. [That gate is gone](field-regression.md).

The last row is the main finding. The standby's round trip runs beside the log's, and is no longer at the median (4.7 and 5.5 ms). But a reply waits for the slower of both, and the log resends to a
third node while the standby has no substitute. The release took 34 instead of 16 ms at p95.

## Choosing the standby

Steering and the log already avoid a starved machine, but it stayed the standby of a third of three proxies' sessions. A proxy now weighs each standby by how often a batch to it has been
unconfirmed for a whole tick. In a second trial, on slower VMs, each session drew one of the two policies:

| From output to release, ms | Commits | p50 | p95 | p99 |
|---|---|---|---|---|
| Any of the three standbys | 118,855 | 10.3 | 28.6 | 47.2 |
| By recent delay (kept) | 74,582 | 9.6 | 26.8 | 43.2 |

The median fell on 11 of the 16 proxies. The cost is that one standby can hold most of a proxy's sessions, and so of a takeover's work.

## What remains

Not built:

- **Two standbys, of which the faster confirms.** It would hide one machine's stall, but needs a ballot that finds the later copy, and doubles the commits.
- **The commit inside the log's batch,** with the capture machine's proxy as the standby. A reply would then wait for one remote machine, not two. The log moves between nodes, and a standby cannot.
- **Uploads on a connection of their own, or not copied at all.** Their copy to the standby raises a front machine's traffic from 442 to 600 Mbit/s, and shares a connection with keystrokes.
  The standby could read them from the log after a takeover.
