# triage-12: a session of a silent cell was reported as absent

State: fixed

Found by an independent tester (a model), at 5e986ed4. console-18 has the same cause.

- **Symptom:** a follower with `--visit` exited with "no such session" when its indexer restarted, and the console answered 404.
- **Cause:** a lookup reported the absence although an index had not answered, and that error replaced the one about the gap.
- **Fix:** such a lookup returns only the gap. A search goes on with the other cells, and opening the session fails with "the index is unavailable" (503). A follower checks the session until it has found it once, so retention does not end it either.
- **Test:** `TestAnalystsSeeTheSameWholeOrPartialAnswers`, in a browser on two cells.
