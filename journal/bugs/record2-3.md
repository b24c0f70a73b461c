# record2-3: an orderly stop of a proxy stalled writing sessions for 6 s

State: fixed

Found by an independent tester (a model).

- **Symptom:** with two agents, up to 12 of 36 sessions got no reply for 6.2 s. A kill took 0.3 s.
- **Cause:** the signal ended the proxy's links to the witnesses. A session with a write in flight could then neither commit it nor move.
- **Fix:** those links and the archiver last until the sessions have moved. The longest reply of the tester's script is 0.4 s.
- **Test:** `TestStoppingProxyKeepsItsWitnessesUntilItsSessionsHaveMoved`.
