# analysis-13: one mail stops all connectors

State: fixed

- **Found by** an independent tester (a model), as analysis-13.
- **Symptom:** 40 boundaries of 54 KB and 2 million empty lines stopped every feed.
- **Cause:** each line built a copy of each delimiter.
- **Fix:** lines are compared in place.
- **Cost:** none.
- **Test:** `TestCostOfALineIsIndependentOfTheBoundaries`.
