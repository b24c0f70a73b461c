# console-15: the console trimmed values in which white space counts

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** `^(wget|curl) ` found 7 sessions, not 5, and a user that ends in a space none.
- **Cause:** the form trimmed every value.
- **Fix:** it sends them as typed. The server trims those in which white space does not count, as for the command line.
- **Test:** `TestAnalystsSeeTheSameWholeOrPartialAnswers`, in a browser on two cells. `TestConsolePages` had expected the user `bulk ` to find `bulk`, and now types it without the space.
