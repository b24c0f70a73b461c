# drivers-3: `backend_start` is the time of the replay, not of the login

State: fixed

- **Found by:** an independent tester (a model), as drivers-3.
- **How it showed:** after a login and 5 idle seconds, `now() - backend_start` in `pg_stat_activity` is 0.02 s.
- **Cause:** the value is the time at which the follower connected to the slot's server. A follower that is reserved at login is released after 2 idle seconds, and other sessions get one only when they need it. The query already escalates.
- **Attempt:** a build that reserved a follower at every login, and kept it for 10 minutes, passed the script with 5.002 s. It was dropped: every idle login would hold a follower on a full machine, and the value would still be wrong whenever none is free.
- **Not tried:** translating the timestamp, which cannot reach a value that the server computes from it, as in this query.
- **Fix:** after the login, the machine finds the backend by the port in its process title, follows its exported `MyBEEntry`, and replaces the word that equals `MyStartTimestamp` with the time at which the attacker connected. It thus needs no offset of a structure.
- **Remaining case:** an external server shows the time of the replay.
- **Test:** `TestBackendStartIsTheTimeOfTheAttackersConnection`, which fails on 8d213c5.
