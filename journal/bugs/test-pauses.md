# test-pauses: the setup of two unit tests depends on the machine's load

State: fixed

Found by repeating the unit tests on overloaded processors. The assertions are unchanged.

**`TestFollowerHasTheUploadsAndCloseOfANewIndexAfterLateRecords`** missed its last record. `startRawLog` stored each
record on one node, and a reader skips the last node after 250 ms, since a durable record has two copies. It now stores
both. With that timeout at 1 ns, all five cases failed before, and the whole package passes now.

**`TestOnlyASessionWithoutASlotEvictsAVisit`** counted an extra eviction. After a pause, the pool hedges an open, which
takes a second slot, or marks a host as silent, which a session may replace. The test now names the decoy of each departed
visit and disables the silence check. With repeated pauses of 20 ms, 39 of 480 runs failed before, and none of 960 now.

**Not fixed.** Four other tests failed only with the race detector on the overloaded processors.
`TestBusySessionsDoNotStallAnother` and MySQL's `TestExchanges` exceeded their harnesses' timeouts of one minute.
`TestErasedControllersRestoreTheNewestCachedSettings` once waited as long for a controller while etcd members retried
their joins. `TestUploadsBeyondTheMemoryLimitKeepSizeAndDigest` was once refused, probably by `runTimeLimit`.
