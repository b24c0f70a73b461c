# handoff-20: two plain scp transfers prevent every handoff

State: fixed

- **Found by** an independent tester (a model), as handoff-20.
- **Symptom:** a file of mode 0444 became 0644, and a download of `/proc/meminfo` diverged.
- **Cause:** the owner's write bit was added and never removed; SFTP data has no fields.
- **Fix:** the file is created with its mode, and an SFTP read of a gauge escalates. That alone failed: scp first asks for the file's time, which in a slot is that of the slot's creation. Showing such a time escalates too.
- **Cost:** such a download takes a slot.
- **Test:** `TestReadOnlyUploadMatchesSandbox`, `TestDownloadOfAGaugeEscalates`.
