# admin-2: `config apply` removed both copies of visits' files

State: fixed

Found by an independent tester (a model). Replacing both agents of a default lab in one change was accepted, and 8 of 8 visits were then refused.

- **Cause:** The check allowed any minority of the owners, here two of five. A blob is on only two. The same held for the log: with one cell, any number of running capture nodes could be removed.
- **Fix:** Within `return_ttl`, the removed owners of a group must also be on one machine. `config apply` asks the capture nodes that it removes, and refuses if a running one
  has records that are not retired, and the node of another machine that goes with it has too, or does not answer.
- **Cost:** Two owners on different machines are replaced in two steps.
- **Test:** `TestBothHoldersOfAFileCannotBeRemovedWithinReturnTTL`, `TestConfigApplyKeepsTheLastCopyOfTheLog`.
