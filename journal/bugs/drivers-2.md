# drivers-2: a handoff changed the node and clock sequence of MariaDB's `uuid()`

State: fixed

- **Found by:** an independent tester (a model), as drivers-2.
- **How it showed:** the last 17 characters of `select uuid()`, which a running server keeps constant, differed after the handoff.
- **Cause:** the emulator derived them from the binding, but each slot's server chooses its own.
- **Fix:** `uuid()` escalates. PostgreSQL's `gen_random_uuid()` has no such part, and is still emulated.
- **Cost:** `select uuid()` takes a slot, and fails while none is free.
- **Remaining:** by the code, a failover or a restore also changes these characters, because it starts another server. That was not reproduced.
- **Test:** the case `uuid` of `TestMariaDB`, and the cases `unsupported` of MySQL's `TestEmulatorMatchesTheServer`.
- **Changed tests:** the case `state` of `TestMariaDB` and `coverage.yaml` must stay on the emulator, so they store a literal UUID. The workload votes on `NOW()` instead.
