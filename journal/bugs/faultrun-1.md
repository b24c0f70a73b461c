# faultrun-1: a second move resets a session in another connection's slot

State: fixed

Found by an independent tester (a model), as faultrun-1. A drain reset 10 of 10 such sessions.

**Cause.** The successor joined the visit with epoch 0, so the session's own first move fenced it.

**Fix.** It joins with its epoch.

**Cost.** None.

**Test.** `TestSessionMovesAgainAfterJoiningTheSlotOfAnother`.
