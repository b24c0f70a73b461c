# signals-3: the replay of a held Ctrl-C exceeds the hold

State: fixed

Found by an independent tester (a model), as signals-3. After 400 Ctrl-C during a drain, the next handoff stalled for 5 s and failed.

**Cause.** Since [shells-3](shells-3.md), each Ctrl-C followed the previous prompt by 20 ms.

**Fix.** After 64 consecutive Ctrl-C, the delay is 2 ms. The same handoff takes 2.6 s.

**Cost.** It took 0.4 s without pacing, so an estimated 1,200 Ctrl-C still exceed the hold. From the 65th, readline has less time to start its read.
A cancelled line with text still costs 50 ms, as before shells-3, and 120 of them exceed the hold.

**Test.** `TestSignalKeysArePaced`, case "held Ctrl-C".
