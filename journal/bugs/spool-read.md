# spool-read: one failed read of the spool kept its events from the log

State: fixed

Found by a review of the code (a model).

- **Symptom:** after one unreadable page of `spool.db`, no stored event of that lane reached the log, and the hosts' positions were no longer saved.
  If the next start met the page too, it set the whole file aside. A file that could not be opened for writing was not forwarded either.
- **Cause:** each of these errors was final, and applied to the whole file.
- **Fix:** the agent passes unreadable batches by key, and tries them again each second. A start copies the readable content of a damaged file, and reads one that it cannot write.
- **Cost:** that copy needs time and space, up to 512 MiB. Events on a page that stays unreadable are lost, since the spool is their only copy.
- **Tests:** `TestForwardingContinuesAfterAFailedRead`, `TestReadableEventsOfADamagedFileAreLogged`, `TestEventsOfAReadOnlyFileAreLogged`.
