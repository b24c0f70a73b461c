# stock-5: a raw client that half-closes before it sends loses the server's output

State: fixed

- **Found by** an independent tester (a model).
- **Symptom:** `nc -N HOST PORT </dev/null` got a FIN within 10 ms. The server's second line arrived in 0 of 10 runs.
- **Cause:** a half-closed session ends once no reply is due. A raw session counted as having none until its first byte.
- **Fix:** a raw session always waits for the server's close, or for 10 s of silence.
- **Test:** `TestRawClientThatOnlyHalfClosesGetsLaterOutput`.
