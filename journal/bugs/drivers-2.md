# drivers-2: a handoff changes the node and clock sequence of MariaDB's `uuid()`

State: open

- **Found by:** an independent tester (a model), as drivers-2.
- **How it showed:** the last 17 characters of `select uuid()`, which a running server keeps constant, differed after the handoff.
- **Cause:** the emulator derives them from the binding, but each slot's server chooses its own when it starts, before it has a visit.
- **Failed attempt:** cab012e made `uuid()` escalate, and passed the script. The workload format requires a cheap decoy to support that query, and it then failed while no slot was free, so the change was undone.
- **Test:** its script in `test/knownissues/drivers`.
