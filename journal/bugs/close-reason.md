# close-reason: a close reported lost writes that still existed

State: fixed

- **Found by:** the project's own review.
- **How it showed:** while a visit's host was stopped, a login closed with "the machine with the visit's writes is lost". After the host's restart, the visit had its files.
- **Cause:** that was the text for any written visit that could not be served, including one whose slot is saved or unreachable, or whose writes are in a backup. A proxy cannot tell these from a loss.
- **Fix:** the reason is "no available machine has the visit's writes". If the open of a slot has failed, it adds whether the slot is unreachable, or its decoy does not list it.
- **Cost:** a search for the old text finds no new closes.
- **Test:** `TestCloseDuringAHostsStopReportsNoLoss`.
