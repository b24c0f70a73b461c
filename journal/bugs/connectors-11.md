# connectors-11: further voters replay a session's writes on third-party servers that already have them

State: fixed, apart from the window under "Left" in [the decision](../third-party-replays.md)

- **Found by** an independent tester (a model), as connectors-11.
- **Symptom:** with three cheap sshd hosts, one `echo line >> FILE` and six votes left two to six lines, in 6 of 20 visits.
- **Cause:** a new voter excluded only the decoys of open legs, not those of released ones. A silent write never diverges.
- **Fix:** each cheap leg excludes every third-party decoy that the session has sent a write.
- **Cost:** once a session that has written has used all servers, its votes have only the voters that remain.
- **Tests:** `TestNoServerGetsAWriteTwice` and `TestWritesAreNotReplayedWhereALostProxysVotersMayHaveRun`.
