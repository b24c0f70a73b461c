# console-23: a misspelt protocol in an exclusion selected every session

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** `--exclude protocol=shh` gave no error.
- **Cause:** only the console checked protocols, and only outside exclusions.
- **Fix:** every filter of both interfaces is checked against the deployment and the index.
- **Cost:** `--protocol` with an unknown name now fails, where it listed nothing.
- **Test:** `TestAnalystsSeeTheSameWholeOrPartialAnswers`, in a browser on two cells.
