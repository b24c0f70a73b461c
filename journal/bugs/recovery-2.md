# recovery-2: a damaged visits.db stops its node at every start

State: fixed

Found by an independent tester (a model), as recovery-2. One zeroed page, or a truncation, crashed agents and switches.

**Cause.** bbolt reports those with a panic or SIGBUS.

**Fix.** Both become errors. At the start, the file is renamed and a new one created.

**Cost.** The visits in it rely on their other owners.

**Test.** `TestDamagedStoreIsReplaced`.
