# visits-1: writes after a refused input are dropped

State: fixed

Found by an independent tester (a model), as visits-1, and again as history-3 and clients-17. The visit's next connection lacked every later
write of a terminal or a Modbus connection.

**Cause.** The copy skipped a whole channel from its first refusal on.

**Fix.** A full machine gets a substitute for each refused input: one that fails there in the same way. The shell emulator names the
statements that took effect before the refusal, and the substitute runs those. Skipping the exchange was rejected, since it leaves `$?`,
line numbers and an open transaction wrong. The substitutes come from an earlier attempt that was not merged.

**Cost.** A refusal inside a compound command that has already committed a change has no substitute. The visit is then refused instead of
wrong (journal-4).

**Test.** `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`, `TestRefusalNamesThePartThatTookEffect`.
