# spec-17: a prepared XA transaction delayed a host's stop

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** one slot's suspension took 101 s, longer than other visits' logins wait for their host.
- **Cause:** the stop script's `ALTER TABLE` waited twice for an InnoDB lock, which `lock_wait_timeout` does not bound. A prepared transaction keeps its locks without a connection.
- **Fix:** a slot with such a transaction stays in memory, or else is shut down, which runs no statement. The script also sets `innodb_lock_wait_timeout`, for the locks of abandoned statements.
- **Test:** `TestPreparedTransactionDelaysNoShutdown`.
