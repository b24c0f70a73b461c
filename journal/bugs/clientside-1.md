# clientside-1: a failover changed now() inside a PostgreSQL transaction

State: fixed

- **Found by** an independent tester (a model), as clientside-1.
- **Symptom:** the session continued with a later `now()` in the same transaction, and committed it. `backend_start` changed too.
- **Cause:** each statement was judged by itself, and the verifier accepts a clock that is later by the replay's lag.
- **Fix:** a lost slot is not replayed while a transaction that may have shown its time is open, nor after a query that may have shown `backend_start`.
- **Cost:** those sessions close with their host, since no replay restores these values.
- **Test:** `TestFailoverKeepsTheTimeOfATransaction`.
