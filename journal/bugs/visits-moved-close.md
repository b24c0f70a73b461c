# visits-moved-close: a moved session closed before its visit's owners had answered

State: fixed

- **Found by:** an independent tester (a model), as a lead of the area quorum.
- **How it showed:** a drain during a short partition closed a session with "the session's decoy is no longer the visit's machine". That run was not repeated.
- **Cause:** by reading: the successor took its still empty view of the record for a conflict.
- **Fix:** output waits for a majority unless the known record names the session's slot.
- **Cost:** none.
- **Test:** `TestMovedSessionWaitsForItsVisitsOwners`.
