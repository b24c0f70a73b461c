# stress-5: one client slows the cheap replies of all others

State: fixed

- **Found by** an independent tester (a model), as stress-5.
- **Symptom:** `echo #`, newline, `sleep 0.4` raised every `echo` from 10 to 415 ms.
- **Cause:** the classifier dropped all lines after a comment, and any source could fill a class with slow samples.
- **Fix:** a comment ends at its line. Since there are many other ways to hide time, a source supplies at most three samples an hour that take three times the prediction, unless over eight sources have such samples within ten seconds.
- **Cost:** an overload that fewer sources witness is not learned.
- **Test:** `TestCommentEndsAtItsLine`, `TestSlowReplaysCountOnlyIfSeveralSourcesHaveThem`.
