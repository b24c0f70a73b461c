# takeover-3: a partitioned former owner rolled a visit back

State: fixed

- **Found by:** an independent tester (a model), as takeover-3.
- **How it showed:** after the partition, a login lacked the lines that were written through the new proxy.
- **Cause:** the former owner failed over to a new slot and published it. The record had no epoch.
- **Fix:** a successor records its epoch and publishes its own slot again. Changes of a lower epoch have no effect, and their proxy drops the session.
- **Failed attempts:** setting the epoch after the session had resumed made a second move drop itself, at the sight of the first move's epoch.
- **Cost:** the record keeps the epochs of its eight latest moved sessions.
- **Test:** `TestSuccessorFencesTheFormerOwnerAndTakesItsToken`; `TestDrainMovesEverySession`.
