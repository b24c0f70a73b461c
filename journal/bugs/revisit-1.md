# revisit-1: a refused terminal line makes the visit lose its writes

State: fixed

Found by an independent tester (a model), as revisit-1, and again as revisit-3. It was a regression of visits-1's fix, for a refused job, an
edited or pasted line, type-ahead, or a compound command that had printed.

**Cause.** The substitute's own text counted as storing a volatile value, so any later difference failed the copy. A line that was typed
ahead was not found, and reverted changes counted as committed.

**Fix.** The copy judges only the part that a substitute still runs, and ignores the text of a refused exchange. The other two cases get
substitutes.

**Cost.** None.

**Test.** `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`.

The first version read an empty transcript for a refused greeting, which ended that session. CI found it; `TestRefusedGreetingIsDelivered` covers it.
