# clients-10: a transaction that the server rolled back runs again and commits (also visits-11)

State: fixed

- **Found by** an independent tester (a model), as clients-10.
- **Symptom:** after `wait_timeout`, the session was replayed in a new slot and its COMMIT succeeded.
- **Cause:** MariaDB ends such a connection with a reset, and only `io.EOF` counted as a close.
- **Fix:** `wire.ServerConn` probes the slot at a reset or a close. A live one has ended the conversation; a dead one has failed.
- **Cost:** one probe for each connection that a server closes.
- **Test:** `TestServersOwnResetIsNoFailure`.
