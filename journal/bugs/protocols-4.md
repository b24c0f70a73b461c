# protocols-4: writes on a third-party cheap decoy reach no slot

State: open

Found by an independent tester (a model), as protocols-4. Redis `SET`, then `EVAL` and `GET` on new connections, returned nil.

**Cause.** Only bundled emulators flag writes.

**Attempts.** In SSH, SQL, Modbus and S7, each input that is not read-only now counts as a write there. Doing so for generic protocols
passed the tester's script, but no request of theirs is known to be read-only: every scanner's `PING` would occupy a whole full host, and be
refused after its eviction. That part was undone. An `escalate` rule for the writing requests avoids the loss.

**Cost.** A slot for each such session.

**Test.** `TestWritesThatADecoyCannotReportAreSaved`. The tester's script shows the generic case.
