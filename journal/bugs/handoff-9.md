# handoff-9: a long script outruns its follower

State: fixed

Found by an independent tester (a model), as handoff-9. After 2,000 lines, the next unsupported one got a fork error.

**Cause.** Only the last line of a batch of 64 was charged.

**Fix.** Each is, and a batch waits up to 50 ms a line for a target that is behind and not suspect.

**Cost.** Such a script runs at the speed of the full machine.

**Limit.** The fork error showed once more, at a load average of about 140 on 32 cores. Presumably the target needed over 50 ms a line; that was not traced.

**Test.** `TestLongScriptWaitsForItsTarget`.
