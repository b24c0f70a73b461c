# Storage

## Problem

Uploads at 3 Gbps are 32 TB a day. The log held each uploaded byte twice, in a wire record and in an input record, on each
of two machines, and never deleted anything.

## Storing an upload once

Wire records have to stay, because the ACK gate counts them. An input of 1 KiB or more is now an offset, a length and a
CRC-32C. Log bytes per payload byte, for one copy, with stock clients on a lab (`TestUploadIsStoredOnce`):

| Upload | Before | After |
|---|---|---|
| SFTP, 9 MB | 2.003 | 1.003 |
| SFTP, AES-CTR, new keys every 300 KB | 2.049 | 1.049 |
| SFTP, compression, new keys every 300 KB | 2.019 | 1.019 |
| Standard input, then the proxy is killed | 2.004 | 1.004 |
| Mail body, 4 MB | 2.002 | 1.005 to 1.012 |

The effect on CPU time was not measured.

- **Cleartext protocols.** The stream compares an input with the bytes that were just read. That costs a copy and a
  comparison, but needs nothing from the adapters, and a miss only stores the input whole.
- **SSH.** Comparing would mean decrypting twice, so the adapter reports the offset in the concatenated channel data. The
  reader decrypts on demand, because a secret can be logged after the bytes to which it applies.
- **Not built:** logging no inputs and running the adapters again in the reader. Old logs would then depend on the adapters'
  behaviour never changing.

## Compression

Six segments of `peak.yaml` (SSH and SMTP, scale 0.01), Zstandard's fastest level in 1 MiB frames, on a shared 32-core
AMD EPYC VM at a load average above 70:

| Lane | Share of bytes | Compressed size | MB per CPU second |
|---|---|---|---|
| Interactive | 9% | 0.644 to 0.666 | 127 to 280 |
| Bulk | 91% | 0.994 to 0.997 | 276 to 409 |

Compressing both copies of the bulk lane at peak would take about two cores to save 0.5%. Sampling 1 MiB of each segment
classified all six correctly. Keeping the ciphertext has a price: even a compressible upload no longer compresses.

## Archive

The alternative was to let readers use the bucket. Every analyst would need its keys, and would list about 480,000 new
segments a day. Instead a node keeps the index of an evicted segment (0.02% of a bulk segment and 0.9% of an interactive one
in that run) and serves it as before, so readers did not change.

Uploading one copy would halve the bucket. But two nodes' segments overlap only batch by batch, so it needs rewritten
segments and an agreement on who uploads. It was not built.

## Retention and repair

Two copies expire at different times, and repair would restore the first from the second, into a new segment with a new age.
A node therefore records the batches that it has expired and still reports them as held. Evicted batches were at first exempt
from repair, so that one lost disk would not pull its whole history back from the bucket. That gave a wrong answer: with the other
copy lost, one node served the segment, and readers accept one missing machine. Two other fixes were rejected without being built.
Reporting each read with a node down as incomplete would fail at every restart. Having a second node list the bucket
periodically leaves a gap between listings. Repair now covers evicted batches, but sends only the segment's name, and the target
downloads the index.

## What went wrong

- The reader first kept 2 MiB of history, more than any adapter reads ahead. The ACK gate, however, logs everything in the
  socket, which can be several times that. No test failed; it was found by reading the gate. The bound is now part of the
  format, and a writer that exceeds it stops using references.
- The first "before" measurement equalled the "after" to three digits. `go test` had returned a cached result, because the
  test builds the product in a subprocess. `labtest.Build` now makes the sources an input of the test.
- At first, a bucket that refused uploads would have had the whole backlog read again in each pass. A pass now ends after six
  consecutive failures.
- The archive test sealed segments by restarting nodes. On a slow machine, repair opened a new segment during a restart,
  which then stayed local for ten minutes. The tests now seal by age.
- A second read path, added for speed, did not report its reads. Sessions then seemed to exceed the read-ahead bound, and
  stored 1.38 bytes per byte. The size limit in `TestUploadIsStoredOnce` caught it.

## Rules in detail

The life of a segment, and its failures:

1. It is sealed at 128 MiB or 10 minutes.
2. If samples shrink by 15%, a verified Zstandard file replaces it.
3. It is verified and uploaded with its index.
4. After `local_retention`, the node downloads both objects and checks every batch. It uploads damaged ones again, and only then evicts its copy.
5. Five minutes after `retention`, the node deletes what remains. With an archive, only evicted segments expire.

| Event | Result |
|---|---|
| The archive fails | Segments stay local. Reads that need it are reported as incomplete. |
| A node loses its disk, stays down or leaves | It or another node downloads the archived indexes, and rebuilds damaged ones. |
| A local segment is damaged, or older than its object | The node serves the object. An upload never removes a batch from an object. |
| An evicted segment's object is damaged or missing | The read that finds it starts a repair from the other copy. Past `retention`, the segment expires. |
| One copy expires first | The file `expired` keeps repair from restoring it, until `retention` is raised. |
| Both copies are lost | `health` and all analysts' commands report it; see the [runbook](../docs/runbook.md#storage). |

Each node's `manifest` file lists other nodes' batches, and running proxies name theirs, so a loss is detected while either survives.
That includes batches that a longer `retention` or a returned disk has restored, from the time that all nodes answer.

To read archived segments without a cluster, download a node's objects into its `directory` and use `--offline`.
