# spool-read: one failed read of the spool kept its events from the log

State: fixed, with an open remainder

Found by a review of the code (a model).

- **Symptom:** after one unreadable page of `spool.db`, no stored event of that lane reached the log, and the hosts' positions were no longer saved.
  If the next start met the page too, it set the whole file aside. A file that could not be opened for writing was not forwarded either.
- **Cause:** each of these errors was final, and applied to the whole file.
- **Fix:** the agent passes unreadable batches by key, and tries them again each second. A start copies the readable content of a damaged file, and reads one that it cannot write.
- **Cost:** that copy needs time and space, up to 512 MiB. Events on a page that stays unreadable are lost, since the spool is their only copy.
- **Tests:** `TestForwardingContinuesAfterAFailedRead`, `TestReadableEventsOfADamagedFileAreLogged`, `TestEventsOfAReadOnlyFileAreLogged`.

## Remainder: the loss of the agent's disk

Events that the log does not have yet end with that disk. That is a few milliseconds of them, or all since the log became unreachable. `TestKnownIssueOfEventsThatEndWithTheirSpool` shows it.

One fix was built and not kept. The agent also told the host what the log had, and the host kept the rest within its window of 4 MiB, and repeated it to an agent without a position.

- The erased agent first dropped the programs and files, since it knew none of their sessions. It had to trust the host about earlier sessions for two minutes.
- No event was then lost, but one appeared twice in 2 of 3 runs, probably because the dead agent's socket still delivered it. Any erased agent would also repeat what the log got just before,
  so a single fault would break "each record once".

The next step is to put the host's report id in each event, and to let the index drop a repetition. The repetition can then be enabled. Packets that the agent itself blocks have no second copy in any case.
