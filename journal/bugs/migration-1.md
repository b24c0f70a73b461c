# migration-1: a migration restarts the timeout of a waiting connection

State: fixed

- **Found by:** an independent tester (a model), as promises5-2.
- **How it showed:** while no slot was free, a command waited for another connection's writes. With a drain of its proxy after 30 s, it closed after 80 s instead of 50. Under faults, one waited 115 s.
- **Cause:** by the timing, each owner starts a new timeout.
- **Not attempted:** storing the start of the wait in the session's checkpoint.

## Fix after 8d213c5

No connection waits for [another's writes](../visit-store.md). The deadline of the wait for the token is part of the session's checkpoint.

Tests: `TestTimeoutOfTheTokenLastsAcrossAMove`.
