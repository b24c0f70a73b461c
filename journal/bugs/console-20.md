# console-20: a campaign's links dropped the filters

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** the linked page had another count.
- **Cause:** they were built from the campaign's key alone.
- **Fix:** one function builds every narrowed address from the page's criteria.
- **Test:** `TestAnalystsSeeTheSameWholeOrPartialAnswers`, in a browser on two cells.
