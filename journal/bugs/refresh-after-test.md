# refresh-after-test: tests of a removed owner panicked now and then

State: fixed

- **Found by:** CI, on 12ed754.
- **How it showed:** `TestVisitSurvivesAFailedOwnerBesideAnErasedOrRemovedOne` passed its checks, and `synctest` then reported a blocked goroutine.
- **Cause:** a removal starts `refreshBallotList` in the background. The test could end while that slept in the test's dial function. The product was not at fault.
- **Fix:** `removeAgent` ends the refreshes in a cleanup, and waits for them. No check, delay or limit of a test changes.
- **Test:** with the race detector, each of 16 processes panicked within 100 runs. With the fix, 3,600 runs passed.
