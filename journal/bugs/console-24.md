# console-24: the way back from a backtest's example lost the results

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** an empty form.
- **Cause:** the results and filters existed only in the page.
- **Fix:** the entry of the browser's history keeps the filters, the rules and the results.
- **Test:** `TestAnalystsSeeTheSameWholeOrPartialAnswers`, in a browser on two cells.
