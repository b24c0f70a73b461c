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
stalls such replies once for 500 ms. A pinned session with a backup now closes at its next write. A login waits 50 s for a holder that is down.

**Still open.** While no slot is free, a refusal inside a compound command that has committed a change has no substitute, and a
displayed random value cannot be stored again. Transferring the emulator's files is not possible, since it keeps only a digest of a
large one. Left to try: closing the session in place of that refusal, which would keep the writes but end a session that continues today.

**Tests.** `TestWritesWithoutASlotSurviveTheirProxy`, `TestGenericWritesReachASlotWhenTheVisitReturns` (past 4,096) and
`TestVisitsMatchTheirModel`. `test/knownissues/journal/04_refusal_inside_loop_loses_writes.py` is expected to fail.

**Unfinished attempt,** not applied: eb6d8d2. The whole suite has not run on it.
