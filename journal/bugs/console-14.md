# console-14: a long stall, a rejected user and a result's later pages are unreadable

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** milliseconds had the format of counts, a summary had only accepted users, and column names were an item of the first page.
- **Fix:** a stall from 1 s on is in seconds, a summary has `rejected_user`, and each page of a result repeats its columns.
- **Test:** `TestConsolePages`, `TestConsoleAgreesWithWhatAttackersSaw`.
