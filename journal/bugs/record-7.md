# record-7: a drain passed a visit's token to a waiting login

State: fixed

- **Found by:** an independent tester (a model), as record-7.
- **How it showed:** two emulators confirmed writes of one visit.
- **Cause:** the former owner left the visit before its successor had joined.
- **Fix:** a write is in the record before its reply, so no second emulator can start. The former owner also stays a member until it is fenced, or for 10 s, so that the login waits instead of being refused.
- **Cost:** none.
- **Test:** `TestLoginWaitsForAConnectedWriter`.
