# console-22: an old list had no sign of its age

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** Campaigns looked current throughout an outage.
- **Cause:** a complete answer ended the refreshes.
- **Fix:** Campaigns and Payloads keep refreshing. A search, the rankings and the aborts show their time.
- **Cost:** an open list queries the index for at most a sixth of the time, or every 30 s.
- **Test:** `TestAnalystsSeeTheSameWholeOrPartialAnswers`, in a browser on two cells.
