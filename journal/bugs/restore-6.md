# restore-6: a restored controller's change overrode a newer one

State: fixed

- **Found by:** a model, by reading. The README listed it as a narrower case.
- **How it showed:** controllers started on a backup with a change that no node had received. Its rules, inventory or drain replaced those that an operator had set later.
- **Cause:** a restore took every change that only the controllers had as newer than the nodes' caches.
- **Fix:** the settings record when each of those parts was set, and a restore takes the later change. Versions cannot decide that: they run ahead of the clock in a burst of changes, and an inherited revision does not say what it set.
- **Cost:** about 30 bytes for each name that has been drained. A change of an earlier release has no time, and so is older than any with one.
- **Test:** `TestRestoreTakesTheLaterChangeOfEachPart`.
