# trace-5: an idle archive could be a minute late

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** a write after the archive of 120 MB had no copy 15 s later.
- **Cause:** the idle saver slept for 20 times the duration of each save, including its upload.
- **Fix:** the host has a budget that permits 10 s of snapshots at once, and counts no upload.
- **Test:** `TestRetriesFreezeAConnectedSlotForABoundedTime`.
