# journal-4: confirmed writes can fail to reach any slot

State: fixed

Found by a model that read the project's journal. The writes existed only in an emulator and in one proxy's transcript.

**First fix.** A second proxy kept a backup of the transcript, from which a later login had the writes replayed. That could not cover a branch on the time or a
random number, since the replay takes the other one, nor a refusal inside a loop, which no replay repeats.

**Fix.** The emulator reports its [effects](../shell-deltas.md), and the visit stores them before the reply. A later login gets them without a replay.

**Tests.** `TestBranchOnTheTimeWithoutASlotKeepsTheWrites`, `TestDeltaPrecedesItsConfirmation` and `TestDeltasGiveTheFilesOfARealSlot`.
