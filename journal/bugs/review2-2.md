# review2-2: a handoff did not verify what a writing connection had read before its write

State: fixed

Found by an independent tester (a model). The fix of [stock-4](stock-4.md) caused it, and no release had it.

- **Symptom:** `CONFIG GET` showed 777, and 10000 after a verified handoff.
- **Cause:** every difference before the visit's first evident write was ignored, also in the connection that made it.
- **Fix:** a connection keeps its first difference, which counts once it has written.
- **Test:** `TestHandoffVerifiesWhatAWriterReadBeforeItsWrite`.
