# drivers-3: `backend_start` is the time of the replay, not of the login

State: open

- **Found by:** an independent tester (a model), as drivers-3.
- **How it shows:** after a login and 5 idle seconds, `now() - backend_start` in `pg_stat_activity` is 0.02 s.
- **Cause:** the value is the time at which the follower connected to the slot's server. A follower that is reserved at login is released after 2 idle seconds, and other sessions get one only when they need it. The query already escalates.
- **Attempt:** a build that reserved a follower at every login, and kept it for 10 minutes, passed the script with 5.002 s. It was dropped: every idle login would hold a follower on a full machine, and the value would still be wrong whenever none is free.
- **Not tried:** translating the timestamp, which cannot reach a value that the server computes from it, as in this query.
- **Test:** `test/knownissues/drivers/03_backend_start_is_time_of_first_query.py`, an expected failure.
