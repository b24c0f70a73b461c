# drivers-2: a handoff changes the node and clock sequence of MariaDB's `uuid()`

State: fixed

- **Found by:** an independent tester (a model), as drivers-2.
- **How it showed:** the last 17 characters of `select uuid()`, which a running server keeps constant, differed after the handoff.
- **Cause:** the emulator derives them from the binding, but each slot's server chooses its own when it starts, before it has a visit.
- **Failed attempt:** cab012e made `uuid()` escalate, and passed the script. The workload format requires a cheap decoy to support that query, and it then failed while no slot was free, so the change was undone.
- **Fix:** the machine writes the emulator's 8 bytes into the server's `uuid_suffix`, as it already did for the host name. That variable is static and the binary is stripped, so each machine starts one more server, asks it for a `uuid()`, and searches its `.bss` for the value. That runs beside the start of the first slot.
- **Rejected:** asking each slot's own server, since the query would show in its counters; and reading the address from the code of `my_uuid`, which needs a disassembler for each architecture.
- **Other cases:** `uuid_short()` always escalates, so no earlier value can contradict it. An external server keeps its own node.
- **Test:** `TestMariaDBContinuesTheUUIDsOfTheEmulator`, which fails on 8d213c5.
