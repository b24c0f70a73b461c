# handoff-16: a failover reorders writes and changes stored values

State: fixed

Found by an independent tester (a model), as handoff-16. Two shells' appends came back as `0 2 4 6 8 1 3 5 7 9`, and `printf '%(%s)T'`
stored another time.

**Cause.** Each input was judged alone, and writers with any arguments.

**Fix.** A lost slot is not replayed if two channels were writing at once and may have named the same file, or after those forms of `printf`
and `mktemp`. My first rule, any two overlapping writers, closed concurrent uploads and failed an existing test.

**Cost.** More closes when a full host dies.

**Test.** `TestLostSlotWithOverlappingWritersIsNotReplayed`, `TestHiddenVolatileValues`.
