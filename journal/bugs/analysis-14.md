# analysis-14: a compressed SSH session makes its transcript allocate gigabytes

State: fixed

- **Found by** an independent tester (a model), as analysis-14.
- **Symptom:** `sessions show` passed 2 GiB for 0.8 MB of wire bytes.
- **Cause:** all remaining packets were decompressed into one entry.
- **Fix:** the size is checked before each packet, and the excess is visited as an entry of its own.
- **Cost:** none.
- **Test:** `TestCompressedDataIsVisitedInBoundedPieces`.
