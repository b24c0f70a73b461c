# spec-10: a power loss leaves an empty kernel in the image cache

State: fixed

- **Found by** a model that compared the code with fsync(2), as spec-10.
- **Symptom:** the same system calls, followed by an ext4 shutdown, left a file of 0 bytes under its final name.
- **Cause:** a result was renamed before its contents were durable.
- **Fix:** `createOnce` calls `syncfs` before the rename.
- **Cost:** one sync for each new cache entry.
- **Test:** `TestCachedResultIsSyncedBeforeItGetsItsName`, which checks the order; no power loss was simulated.
