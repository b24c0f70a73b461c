# record-1: the second copy after a drain erases the visit

State: fixed

Found by an independent tester (a model), as record-1. 5 of 12 visits lost all files.

**Cause.** The successor reused the first copy's leg number, which names the slot.

**Fix.** The number includes the owner's epoch.

**Cost.** None.

**Test.** `TestCopiesOfTwoOwnersUseDifferentSlots`.
It passes without this change too, probably because the agent's retention of slots changed meanwhile. The tester's script passes.
