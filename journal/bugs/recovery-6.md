# recovery-6: sessions cannot move after return_ttl becomes 0s

State: fixed

Found by an independent tester (a model), as recovery-6. `drain --wait` did not return, and a takeover reset idle sessions.

**Cause.** The successor refused a session whose visit its own settings would not have.

**Fix.** Such a session keeps its own `return_ttl`, as it does without a move.

**Cost.** None.

**Test.** `TestSessionMovesAgainAfterJoiningTheSlotOfAnother`.
