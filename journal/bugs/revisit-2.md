# revisit-2: a copy changes a value that the attacker has read back

State: fixed

Found by an independent tester (a model), as revisit-2. `date +%s > f; cat f` during a drain gave the next connection another number.

**Cause.** The copy used the follower's verifier, which accepts a difference in a typed field.

**Fix.** After a volatile value is stored, a command that reads no clock or gauge itself must print the same bytes.

**Cost.** The visit is refused instead (journal-4), unless the file is restored ([faultrun-5](faultrun-5.md)).

**Test.** `TestCopyHasTheSessionsStateOrFails`.
