# stress-6: one visit's forwards use up a full host's descriptors

State: fixed

- **Found by** an independent tester (a model), as stress-6.
- **Symptom:** with 20,000 forwards open, other visits' commands ended without output.
- **Cause:** channels were limited only for each connection.
- **Fix:** a source may hold no more channels than remain free in the host's descriptor limit.
- **Cost:** further channels fail with `Too many open files`.
- **Test:** `TestSourceGetsHalfOfTheFreeChannels`.
