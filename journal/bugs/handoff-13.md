# handoff-13: a refused command takes effect in the visit's slot

State: fixed

Found by an independent tester (a model), as handoff-13. A `find -delete` that failed with the fork error had deleted the file at the next
login.

**Cause.** The retained follower was sent the command during the hold, and its slot stayed the visit's.

**Fix.** Such a refusal counts as a write: the slot is withdrawn first, and another replays the substitute. If other connections use the
slot, the session closes instead of reporting a refusal.

**Cost.** One more replay, or that close.

**Test.** `TestSlotThatRanARefusedInputIsReplaced`.
