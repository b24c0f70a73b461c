# rv-2: a snapshot prolonged `pg_sleep`

State: fixed

- **Found by:** a model that tested the fixes of this round on running labs. 5e986ed4 does not have it.
- **How it showed:** `SELECT pg_sleep(5)` took 8 s, without any fault.
- **Cause:** [each idle session](../slot-archives.md#saving-idle-connections) now gets a snapshot, also during a statement. The freeze always stops a server's threads, and restarted their interrupted `epoll_wait` with its whole timeout.
- **Fix:** a server's timed `epoll_wait` returns `EINTR`, after which the server waits for the remaining time.
- **Test:** `TestSnapshotDoesNotProlongARunningStatement`.
