# outages-1: a handoff's `discard` removed the only record of an earlier file

State: fixed

Found by an independent tester (a model), as outages-1. A follower recorded a file and lost the handoff, because its host paused. The file and the earlier programs were in no export, in 3 of 12 visits.

- **Cause:** The fix of analysis-16 omitted all events of the loser. The winner replays the loser's finished inputs as `Repeated`, and reports nothing for them.
- **Fix:** A `discard` covers programs and egress only after the handoff's start and after the last such input, which its new field `overlap_ns` dates. It covers no files; those are compared by content (outages-3). A log without that field uses the handoff's start.
- **Cost:** The index has version 6, and is rebuilt once. If both competitors run a program before the handoff, or write different contents, both events appear. The boundary compares an agent's time of receipt with the proxy's clock, so a program whose report is delayed across it is still omitted.
- **Test:** `TestDiscardKeepsWhatOnlyTheLoserReports`, `TestDiscardCoversOnlyTheOverlapOfItsSlot`, `TestDiscardOverlapExcludesRepeatedInputs`.
