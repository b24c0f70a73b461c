# console-19: the first page called an unknown list empty

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** "None in this period" while an indexer was down.
- **Cause:** only the campaigns' freshness was checked, of three answers.
- **Fix:** each section has its own: "Not known yet", or "At least".
- **Test:** `TestAnalystsSeeTheSameWholeOrPartialAnswers`, in a browser on two cells.
