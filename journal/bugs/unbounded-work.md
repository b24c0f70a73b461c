# unbounded-work: rekeys and a deep `cp -r` were not charged to their client

State: fixed

Found by an independent tester (a model), as leads of the area channels.

## Host key proofs and rekeys

- **Symptom:** four connections that repeated `hostkeys-prove` used 3.5 cores of a proxy, and three that rekeyed 1.4.
- **Cause:** admission limits only a connection's first key exchange. Later public-key operations ran at once, without a count.
- **Fix:** they wait for a limiter. It runs one operation of each source at a time, and gives a source 2 s of processor time, which returns at 1%.
  Sources without that allowance take turns on half a processor. Nothing is refused, and output continues during a proof's wait.
  Four connections that repeated 16 RSA proofs used 3.1 cores before, and 0.47 after.
- **Cost:** a client that rekeys every few packets is slower once it has used its allowance.
- **Not limited:** symmetric work, such as decryption and decompression. It is bounded for each packet.
- **Test:** `TestRepeatablePublicKeyWorkWaitsForTheLimiter`, `TestRepeatedWorkSharesHalfAProcessor`, `TestClosedConnectionStopsWaitingForWork`.

## Deep directories

- **Symptom:** a deep `mkdir -p` and `cp -r` added 273 MiB to two cheap hosts before it escalated.
- **Cause:** each new file builds its path twice, so the cost of a tree is quadratic in its depth, but each file had one fixed charge.
  1,000 levels and their copy allocated 225 MiB and took 1.5 s. Little of that stayed live, so `ReserveMemory` would not have bounded it.
- **Fix:** the file system refuses to create or move a directory below 64 levels, which also bounds every recursion over it.
- **Cost:** deeper trees escalate.
- **Test:** `TestDeepTreeIsRefusedBeforeItCostsMemory`.

The gate's `earlyInput` was suspected too. By its code, it holds two generations of 16 MiB, and charges 2 KiB more for each segment.
