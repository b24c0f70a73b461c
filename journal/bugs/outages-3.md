# outages-3: a second handoff target recorded a file again

State: fixed

Found by an independent tester (a model), as outages-3. One write had two `file_download` events, in 3 of 12 visits.

- **Cause:** Each claimed target reports the files that its replay has left. Transcripts and `export files` removed the repetition, but the feed did not.
- **Fix:** The feed omits a report if the previous one of its path has the same content and comes from another machine. If the earlier report arrives last, a follower retracts the later one. Silencing the second target was rejected, because the first may have failed before it reported.
- **Cost:** About 100 bytes in the index for each of a session's first 512 file reports. Later reports, and those of two slots on one machine, can still be duplicates.
- **Test:** `TestFileOfTwoMachinesIsInTheFeedOnce`, `TestEarlierFileReportThatArrivesLaterCausesARetraction`.
