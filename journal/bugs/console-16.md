# console-16: payloads and campaigns had no second page

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** rows after the first 50 could not be reached.
- **Cause:** the listing had a limit and no offset.
- **Fix:** it has both, and the pages link to each other.
- **Test:** `TestAnalystsSeeTheSameWholeOrPartialAnswers`, in a browser on two cells.
