# triage-10: a restarted webhook posted nothing while a cell was silent

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** 0 of 5 escalations of the healthy cell within 60 s. `sessions tail` waited too.
- **Cause:** each start looked for the end of every cell's log, although only a new checkpoint uses it.
- **Fix:** only a new checkpoint looks for the end. A silent cell's position is `awaits_end` until it answers, and the checkpoint is then saved at once.
- **Cost:** a new webhook posts nothing that a silent cell logs before its first answer. Before, that held for all cells.
- **Test:** `TestAnalystsSeeTheSameWholeOrPartialAnswers`, in a browser on two cells.
