# journal-4: confirmed writes can fail to reach any slot

State: open

Found by a model that read the project's journal. The visit then started over on an empty or wrong machine.

**Cause.** They exist only in an emulator and in the proxy's transcript.

**Attempts.** A copy no longer fails for its duration or for most refusals, and a waiting login renews it. It still fails with no slot for
`return_ttl`, past 4,096 waiting visits, at the proxy's crash, for a displayed volatile value, and for a refusal inside a compound command
that has committed a change. The visit is then refused, so the answer is right but the writes are lost. Transferring the emulator's files is
not possible, since it keeps only a digest of a large one.

**Test.** `TestCopyHasTheSessionsStateOrFails`.
