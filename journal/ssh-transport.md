# The SSH transport

## Problem

One KEXINIT separates `x/crypto/ssh` from OpenSSH: it lacks sntrup761, UMAC and zlib, pads differently, and closes
silently where sshd explains. Restricting sshd to the library's algorithms makes the two equal to each other and
unlike every stock Debian host. So the attacker's side has its own transport, and the library faces only decoys.

Figures are from a shared 32-core AMD EPYC guest, one core per benchmark.

## Equality with sshd

I read OpenSSH 9.2's dispatch logic (9.6's for strict key exchange) for its behaviour, and then let a live sshd
judge. Scripted probes all passed on the first run, which only showed that they test what I had thought of.
Generated handshakes found the rest:

| Run | Differences | Causes |
|---|---|---|
| Seeds 0-299 | 4 | In strict mode a stray NEWKEYS is rejected, yet resets the sequence number. |
| Seeds 0-9,999 | 21 | Only the first `none` request is parsed (7). A malformed rekey gets no KEXINIT (6). A close is answered when the program exits, not at once (2). A wrong reference (6). |
| Seeds 0-9,999, after the fixes | 0 | |
| Seeds 10,000-19,999, unseen | 0 | |

The wrong reference was my short PAM stack: `required pam_unix.so` passes PAM's retry limit on to sshd, which then
withdraws `password` after three failures. Debian's stack hides that result, so the test now uses Debian's.
The nmap comparison failed at random too, because nmap prints scripts in order of completion; it now runs one at a time.

UMAC is checked against RFC 4418's vectors. For sntrup761, liboqs publishes only the digest of a known-answer file.
The reference code reproduced it on the second try: NIST's generator must be asked once per polynomial, not once
per coefficient.

## Concurrency

The transport starts no lasting goroutine. `Read` handles all packets, and replies collect in one buffer that is
flushed before the next socket read. An exec request therefore reaches the decoy before its confirmation waits for
the capture log. A window grant must not block its caller, so it is flushed by a temporary goroutine. An idle
connection holds a 512-byte read buffer; larger buffers are pooled. Result: 14.6 KiB and one goroutine (the
caller's) per idle session against 34.4 KiB and four, client included in both.

I expected small exchanges to get much cheaper without the library's goroutine hops. They did not: 24.0-24.5 us
against 23.9-25.6 us. System calls are 67% of the profile, and their number is the same.

## ChaCha20

OpenSSH prefers ChaCha20-Poly1305, and `x/crypto/chacha20` has no amd64 assembly. Three interleaved runs:

| Key stream | Seal 32 KiB (us) | Upload with client (MB/s) |
|---|---|---|
| `chacha20` in Go | 54.7-55.0 | 168-219 |
| `chacha20poly1305.Seal`, discarding its tag | 25.4-28.3 | 419-443 |
| AVX-512, 16 blocks at once | 16.2-16.9 | 457-600 |

RFC 8439 has OpenSSH's key stream, so its assembly halves the cost even though it computes a useless MAC. It remains
the path for short packets and other processors. The 100 lines of AVX-512 remove that MAC. A 64-byte packet takes
0.5-0.8 us in all three. The client shares this code, so the last column overstates the server's own gain.

With AES-GCM the server's bulk profile is a third decryption, a third the allocation and copy of `Message.Data`, and
a quarter `read`. Pooling `Data` is the next step, but messages are immutable and retained by the transcript.

Key agreement costs 0.10 ms with Curve25519, 0.40 ms with sntrup761x25519 and 23 ms with group 18.

## Compression

`compress/flate` cannot resume after it runs out of input, and OpenSSH's partial flush ends a packet in the middle
of a block. A goroutine and a pipe per connection would not be serializable, so the inflater is ours and rolls back
an incomplete element. Output uses `klauspost/compress`'s stateless deflate with a 2 KiB dictionary. Its bytes differ
from zlib's, which a client that logs in and inspects them can see; equality would need a port of zlib's matcher.

## A stalled channel

All channels share one ordered link to the decoy, so a closed window on one must block all, grow without bound, or
lose something. Blocking is right while no other channel expects output. Otherwise output is buffered up to 16 MiB,
and then a channel that has taken nothing for 5 s ends with `KILL`. Credits per channel on the link would remove
that last case; they have since [replaced this design](bugs/journal-35.md).

Review found a related hole: a client may ask for one-byte packets, which multiplies a backlog by 36 when it is
encoded. Batches now stop at 2 MiB.

## Retyping a translated line

The attacker has already seen the echo of `kill 4312` when Enter reveals the line to translate. The decoy's line is
erased and retyped, and that echo must be hidden, while the echo of the original keys may still be in transit.
Counting bytes cannot work, since readline adds characters at the right margin. The retype therefore starts with a
printable character that is in neither the line nor the prompt, and output is discarded from its echo to Enter's.

## Throughput of the adapter

Ranges of three interleaved runs on one core of an AMD EPYC guest with AVX-512, whose 32 cores were fully loaded by
other work. Each figure **includes the same test client** and loopback TCP, and no decoy or capture.


    go test ./internal/protocol/ssh -run '^$' -bench 'Exchange|Upload|Login' -cpu 1
    go test ./internal/protocol/ssh -run '^$' -bench IdleMemory -benchtime 1000x
    go test ./internal/protocol/ssh/packet -run '^$' -bench . -cpu 1

| Work | Adapter | `x/crypto/ssh` server | Cipher alone |
|---|---|---|---|
| Upload, ChaCha20-Poly1305 (Gbps) | 2.4-3.4 | 1.5-1.8 | 12.9-14.2 |
| Upload, AES-128-GCM (Gbps) | 4.2-5.3 | 3.1-4.4 | 17.9-26.8 |
| Upload, AES-128-CTR with HMAC-SHA2-256 (Gbps) | 2.5-3.2 | 2.1-2.8 | 6.7-9.3 |
| Exchange of 64 and 256 bytes, ChaCha20 (µs) | 24.0-24.5 | 23.9-25.6 | |
| Connect, log in and start a program (ms) | 0.61-0.75 | 0.74-1.01 | |
| Idle session, heap and stacks (KiB) | 14.6 | 34.4 | |
