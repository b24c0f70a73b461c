# visits-3: an idle connection starved its visit's next login

State: fixed

- **Found by:** an independent tester (a model), as visits-3.
- **How it showed:** the login hung for 50 s and was closed.
- **Cause:** a release of the token was overwritten by the next request for it before it was sent.
- **Fix:** each request carries the sequence number of the latest release, which the owner applies first.
- **Cost:** none.
- **Test:** `TestReleaseIsNotCoalescedWithTheNextEnter`.
