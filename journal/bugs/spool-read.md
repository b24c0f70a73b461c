# spool-read: one failed read of the spool kept its events from the log

State: fixed, with an open remainder

Found by a review of the code (a model).

- **Symptom:** after one unreadable page of `spool.db`, no stored event of that lane reached the log, and the hosts' positions were no longer saved.
  If the next start met the page too, it set the whole file aside. A file that could not be opened for writing was not forwarded either.
- **Cause:** each of these errors was final, and applied to the whole file.
- **Fix:** the agent passes unreadable batches by key, and tries them again each second. A start copies the readable content of a damaged file, and reads one that it cannot write.
- **Cost:** that copy needs time and space, up to 512 MiB. Events on a page that stays unreadable are lost, since the spool is their only copy.
- **Tests:** `TestForwardingContinuesAfterAFailedRead`, `TestReadableEventsOfADamagedFileAreLogged`, `TestEventsOfAReadOnlyFileAreLogged`.

## The loss of the agent's disk

Events that the log does not have yet ended with that disk. That is a few milliseconds of them, or all since the log became unreachable.

The first attempt was not kept. The agent also told the host what the log had, and the host repeated the rest to an agent without a position.
No event was then lost, but one appeared twice in 2 of 3 runs: any erased agent repeats what the log got just before.

The second attempt needs no such message. A host keeps its last 4 MiB of acknowledged programs and files for an hour, and repeats those that a new incarnation's first acknowledgement lacks.
Each has the host's number for it, and counts the agents that may have got it. Of the copies of a report, views show the one with the lowest count; the index reads a session again to find it.
An agent without a position knows no sessions, so for two minutes it takes repeated reports about any session whose id the host has.

- **Cost:** about 40 bytes for each report, 4 MiB on each full host, and up to 4 MiB of repeated log for each lost disk.
- **Remains:** egress events, which `decoysplice egress` reads without an index, and of which the agent makes some itself (`TestKnownIssueOfEgressThatEndsWithItsSpool`). Reports beyond those 4 MiB.
  A file whose report reached the log before its content is exported as partial, although the log then has the repeated content.
- **Tests:** `TestProgramsAndFilesSurviveTheirSpool`, which was the expected failure, `TestAgentGetsTheStoredReportsThatItLacks` and `TestRepeatedReportIsShownOnce`.
