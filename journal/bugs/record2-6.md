# record2-6: an orderly stop of a full host with a full disk destroyed its busy visits

State: fixed

Found by an independent tester (a model). 5e986ed4 has it too.

- **Symptom:** 8 of 8 visits were refused for good, although no disk was lost.
- **Cause:** a stop saved each slot only to the host's own disk, and a busy slot had no current archive.
- **Fix:** the owners have [each confirmed write](../slot-replication.md), so the next login restores the visit elsewhere.
- **Test:** `TestBusyShellsSurviveTheLossOfTheirHost` loses the host with its disk. The tester's script passes.
