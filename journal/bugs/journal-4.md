# journal-4: confirmed writes can fail to reach any slot

State: open

Found by a model that read the project's journal. The writes existed only in an emulator and in one proxy's transcript.

**Fixed triggers:** that proxy's crash, no slot for `return_ttl`, over 4,096 waiting visits, a pin after the writes, and a stored time
([faultrun-5](faultrun-5.md)).

**Fix.** A visit without a slot names a backup of its writer's transcript: a file on the next proxy, or else on its own. A reply is sent only
once the backup has it, or the visit names another. A login that finds the writer gone has the backup's holder fence the writer, seal the
file and run the usual copy. Files are not synced, so those of an earlier boot are discarded; a truncated one would give a wrong answer.

**Rejected.** A proxy must not read the capture log, which also lacks the order of dispatch and the substitutes of refusals. Checkpoints
are 40 ms old, and exist only for idle sessions.

**Cost.** One round trip between proxies before a write withdraws the slot, and one call for each reply until the next slot, in parallel
with the log's sync. Uploads to an emulator cross the network once more, and take disk space on the backup. None of this is measured. A paused backup
stalls such replies once for 500 ms. A pinned session with a backup now closes at its next write, which no replay could restore. A login waits 50 s for a holder that is down.

**Refusals without a substitute,** as inside a loop that has written, are no longer delivered after a write. The session repeats its handoff for
15 s, and then closes; the visit's slot runs the whole command. A session that got such a refusal before any write closes at its first.
Both closes are new: those sessions used to continue, and lose every write. Both need a lack of slots. My first version also closed sessions
whose target was slow or had diverged, and those under `escalate_unsupported: false`.

**Derived values.** A digest, an encoding or an arithmetic result of a time is now a fragment, like a part of one. A barrier restores its file, or the
emulator [refuses](restore-3.md) to store it. A copy ignores the lines that show one. I rejected ignoring the whole reply, which could hide another file's difference.

**Still open.** While no slot is free, a test of the time or a cut of a random number can decide what is stored and shown. The emulator cannot
know what a branch that it skipped would write, and its files cannot be transferred, since it keeps only a digest of a large one. A refusal without a
substitute still loses the writes of a session that has diverged, whose rules do not escalate it, or whose batch has an equal line that ran.
The only remedy that I found is a close, of a session that works with free slots.

**Tests.** `TestWritesWithoutASlotSurviveTheirProxy`, `TestGenericWritesReachASlotWhenTheVisitReturns` (past 4,096) and
`TestVisitsMatchTheirModel`. `TestWritesSurviveInputsThatNoReplayRepeats`, `TestUnrepeatableRefusalClosesNoSessionThatLacksNoSlot`,
`TestWithheldRefusalWaitsForATargetThatMakesProgress` and
`TestNoWriteIsConfirmedBesideAnUnrepeatableRefusal` cover refusals, and
`TestDerivedValuesThatWereShownWithoutASlotKeepTheVisit` derived values. `test/knownissues/journal/04_branch_on_time_loses_writes.py` is expected to fail.
