# record-1: the second copy after a drain erases the visit

State: fixed

Found by an independent tester (a model), as record-1. 5 of 12 visits lost all files.

**Cause.** The successor reused the first copy's leg number, which names the slot.

**Fix.** The number includes the owner's epoch.

**Cost.** None.

**Test.** `TestCopiesOfTwoOwnersUseDifferentSlots`.
Agents now resolve a name to its latest retained slot, so without this change the
files survive, but the first slot can never be discarded. The test fails on that.
