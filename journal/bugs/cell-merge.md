# cell-merge: exports repeated uploads after cells were merged

State: fixed

Found by a reader of the project's records (a model). It was documented as a limit.

- **Symptom:** after a merge, a new name or the removal of the indexers, a follower got a former cell's uploads again, and the closes of its lost proxies.
- **Cause:** the remaining position took only the former cell's cursor. Agents sent the reports of its open sessions to their own cell.
- **Fix:** it also takes the history of files, losses, withheld legs and selected sessions. An agent sends a former cell's reports to the cell that has its nodes now.
- **Cost:** a checkpoint keeps a time for each former cell, and its recent files for a day.
- **Remains:** an agent forgets former cells at its restart. A visit that moves to another cell is listed as two.
- **Tests:** `TestFeedRepeatsNothingAfterCellsAreMerged`, `TestSessionsOfAMergedCellFollowItsNodes`. Neither uses a lab.
