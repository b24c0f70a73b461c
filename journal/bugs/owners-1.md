# owners-1: two backups resume one session, each on another switch

State: fixed

Found by an independent tester (a model), as owners-1. It needs a change of backup, a crash and two partial partitions.

**Cause.** A former backup kept checkpoints that the log still confirmed, and each switch granted the same epoch once.

**Fix.** Before a checkpoint goes to another backup, a durable record outdates the previous one.

**Cost.** One empty record for each idle session when the backup changes. Sessions have no valid checkpoint until the new one is sent.

**Test.** `TestFormerBackupResumesNoSession`.
