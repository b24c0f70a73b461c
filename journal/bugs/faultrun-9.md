# faultrun-9: a late handoff changes a stored `$RANDOM`

State: fixed

Found by an independent tester (a model), as faultrun-9: with no free slot, the emulator stored an unseeded `$RANDOM`, and the replay stored another.

**Cause.** A replay restored only the files that hold a clock or a gauge ([faultrun-5](faultrun-5.md)).

**Fix.** It also restores those that hold `$RANDOM`, with the same cost and limits.

**Test.** `TestValuesThatWereStoredWithoutASlotKeepTheirBytes`.

**Failed attempt.** With only that change, a second `cat` of the file diverged, because the value was already mapped. An equal `$RANDOM` now always matches, and output keeps it.
