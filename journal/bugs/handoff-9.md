# handoff-9: a long script outruns its follower

State: fixed

Found by an independent tester (a model), as handoff-9. After 2,000 lines, the next unsupported one got a fork error.

**Cause.** Only the last line of a batch of 64 was charged.

**Fix.** Each is, and a batch waits up to 50 ms a line for a target that is behind and not suspect.

**Cost.** Such a script runs at the speed of the full machine.

**Limit.** At a load average of about 150 on 32 cores, the fork error showed in 3 of 3 runs of 751d5ec, each after more than 120 s. At about 60, that commit and c37d3c4 both passed in 85 s. The bound that ends the handoff was not traced.

**Test.** `TestLongScriptWaitsForItsTarget`.
