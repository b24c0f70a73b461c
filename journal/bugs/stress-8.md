# stress-8: a slot holds host memory through the output of the host's scripts

State: fixed

- **Found by** an independent tester (a model), as stress-8.
- **Symptom:** a visit's own `getent` wrote 2,500 MiB to stderr.
- **Cause:** the host gave it memfds, which no quota covers.
- **Fix:** they have a fixed size and `F_SEAL_GROW`.
- **Cost:** a script fails after 64 KiB of stderr.
- **Test:** `TestOutputOfAHostScriptIsBounded`.
