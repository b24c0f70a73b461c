# credits-5: a write whose long output is cut off loses the visit

State: fixed

Found by an independent tester (a model), as credits-5. After `ssh HOST 'cat >f; cat f; cat f; cat f' | head -1`, 5 of 10 visits were refused.

**Cause.** A copy requires the same exit status of a write, but whether a program gets SIGPIPE depends on its speed.

**Fix.** A copy does not compare the reply of a channel whose output the client has closed.

**Cost.** A write that depends on that status, as in `cat f && touch g`, can differ in the slot.

**Test.** `TestCopyIgnoresTheStatusOfACommandWhoseOutputWasClosed`.
