# late-suspension: the failure of an earlier suspension destroyed a slot

State: fixed

- **Found by:** the project's own review. It was reproduced on the agent's lease table, not in a lab.
- **How it showed:** a visit with a running program is evicted, returns, and is evicted again within the 2 s for which its host waits for the program. The agent destroyed the slot, although the host could save it.
- **Cause:** a failure report names only the slot. The first report made the agent force the suspension, and it took the second for the failure of that.
- **Fix:** the agent counts unanswered requests. While a report may answer an earlier one, it repeats the forced request, which is idempotent. A host reports each forced request for a slot that it has lost.
- **Cost:** a slot that cannot be saved gets one further request for each of its earlier suspensions. No frame changes.
- **Test:** `TestLateFailureOfAnEarlierSuspensionKeepsTheSlot`.
