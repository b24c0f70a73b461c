# changelog-6: a busy visit that had fallen back stayed dirty, and was lost with its host

State: fixed

- **Found by:** a model that tested [the replication of slots](../slot-replication.md) on running labs.
- **How it showed:** after one write of 150 MB and then a command every 0.4 s, the visit was still dirty after 26 s, and no failure was counted.
- **Cause:** an urgent snapshot held outputs, but not inputs. One that woke a program tore it. The attempt had then used the budget, which refused its repetition.
- **Fix:** inputs wait for a snapshot that runs beside busy sessions, and a torn one is repeated whatever the budget.
- **Cost:** the session stalls for that snapshot and its repetitions, which all count against the later budget.
- **Test:** `TestUrgentSnapshotHoldsInputsAndMayBeRepeatedAtOnce`. The original case was clean after 3 s.
