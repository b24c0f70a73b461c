# owners-4: while a switch is down, a lost proxy machine's idle sessions are reset

State: fixed

Found by an independent tester (a model), as owners-4: 12 of 12, after 3.3 s. The fix of takeover-15 caused it.

**Cause.** A proxy that has not exited may acknowledge through a switch that cannot be told to fence it. Nobody can tell a stopped switch from one whose kernel still forwards.

**Fix.** An ACK needs a durable record, so the backup can fence the owner at the capture nodes instead. Each node syncs the fence and then reads its log for
the backup, which needs all machines but one. A node refuses no batch, since a batch mixes sessions. It sends the fence to the owner's writer ahead of every later
acknowledgement, and the writer then counts no record of those sessions as durable. So each record is either seen by the backup, or never acknowledged.

The backup does this only if the owner does not answer the capture nodes either. Otherwise it may be serving through the silent switch's kernel, and keeps its sessions.
For an erased disk, see [erased-fences](erased-fences.md).

**The same mistake elsewhere.** Both were found by reading.

- A backup took only the flows that the calling switch listed. Those that only a stopped or rebooted switch knew were reset, also after a kill.
  It now takes all, once no switch that answers still reaches the owner.
- A drain did not outdate the backup's checkpoint in the log, so a takeover could void the successor's records. It now appends an empty record.

**Cost.** While a switch is down, the takeover of a lost machine and its resets take 0.4 to 0.8 s longer. A move waits for one more sync.
A segment of an unknown flow is dropped during a takeover.

**Tests.** `TestLostMachineIsTakenOverWhileASwitchIsStopped`, `TestFenceFindsEveryDurableRecordAndSparesOtherSessions`, `TestFenceSurvivesPowerLoss`.
