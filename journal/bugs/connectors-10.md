# connectors-10: two voters of a session write on one third-party server

State: fixed

- **Found by** an independent tester (a model), as connectors-10.
- **Symptom:** with two cheap Redis hosts, `RPUSH KEY a` and four votes left `a a` in 25 of 40 visits.
- **Cause:** two voters are opened at once, so neither excludes the other's decoy. Both replayed the write, and the first stayed verified and could win.
- **Fix:** a follower is released before its replay if [another leg has written on its server](../third-party-replays.md).
- **Cost:** with two servers, a session that has written has one voter.
- **Test:** `TestNoServerGetsAWriteTwice`.
