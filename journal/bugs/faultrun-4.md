# faultrun-4: a copy rejects an scp upload after a stored volatile value

State: fixed

Found by an independent tester (a model), as faultrun-4. The visit lost all its writes.

**Cause.** The comparison of stored values omitted opaque output, and only the emulator marks scp's acknowledgements as that.

**Fix.** Replies that are equal with their opaque output match too.

**Cost.** None.

**Test.** `TestValuesThatWereStoredWithoutASlotKeepTheirBytes`.
