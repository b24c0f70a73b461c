# unbounded-work: rekeys and a deep `cp -r` were not charged to their client

State: open

Found by an independent tester (a model), as leads of the area channels. Fixed for the proxy, and open for deep directories.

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

A deep `mkdir -p` and `cp -r` added 273 MiB to two cheap hosts before it escalated.

The gate's `earlyInput` was suspected too. By its code, it holds two generations of 16 MiB, and charges 2 KiB more for each segment.
