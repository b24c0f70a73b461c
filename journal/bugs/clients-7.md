# clients-7: after a handoff, returned OIDs do not name the committed objects

State: fixed

- **Found by** an independent tester (a model), as clients-7.
- **Symptom:** large objects and tables were not found by their OIDs.
- **Cause:** the emulator's OIDs differed from the slot's, so the verifier permuted later ones, on one connection and at declared positions only. The first OID was learned after a sample table, and every table counted five.
- **Fix:** it is learned in a new session. A table without text counts three, and a created login one.
- **Cost:** a persona must be learned again to benefit; an old one works as before.
- **Test:** `TestServerDecidesKillsAndLoginsOfAVisit/postgres`.
