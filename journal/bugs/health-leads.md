# health-leads: `health` and `config apply` passed in three states that put records or sessions at risk

State: fixed

Found by independent testers (models), as leads of their checks of the operator's tools.

- **Symptom:** `health` passed with nodes of two releases, and after `storage.archive` was removed while segments were only there. Two changes in a row each removed one of the two capture nodes with a record.
- **Cause:** no node compared its release with another's, a capture node checked only an archive that it was given, and a change was judged by itself.
- **Fix:** `health` compares the nodes' `link_version`. A capture node without an archive fails it while it has evicted segments. A running capture node with records must be retired before its removal.
- **Cost:** `health` of several nodes also reads their metrics. The removal of a switch that is still routed to is not refused: a switch keeps the entries of flows that have ended through another, so the refusal could last for days.
- **Test:** `TestVisitsOfTheReleaseMoveIfTheControllersAreUpgradedFirst`, `TestSessionsShowReadsFromTheArchive`, `TestConfigApplyKeepsTheLastCopyOfTheLog`.
