# restore-5: a hung database delayed its host's stop by 120 s

State: fixed

- **Found by:** an independent tester (a model), as restore-5.
- **How it showed:** one visit had stopped its postmaster, and all others were refused until the saving of its slot timed out.
- **Cause:** the script waited for a server that could not run.
- **Fix:** it continues the server's processes first, so that visit is saved too.
- **Cost:** none. A server that ignores its shutdown in another way can still take the timeout of 2 minutes.
- **Test:** `TestDatabaseIsRestoredAfterUnusualUse`.
