# commits-lead: a takeover wrote stale bytes into an SFTP upload

State: fixed

A tester (a model) saw, in an instrumented build, one checkpoint in 4,024 in which an attachment had an old id and new bytes.

**Cause.** An attachment is identified by its address and length. If the slot read an input between the encoding of a checkpoint and the start of its commit,
that commit both attached the buffer and recycled it. The next packet in that memory got the old id, so the standby kept the earlier write request and a successor sent it to the slot.
A copy to a new standby read the same recycled memory.

**Reproduction.** A delay of 20 ms after the checkpoint did not suffice: the next commit usually starts before the adapter has reused a buffer, and forgets the id.
With 100 ms between commits as well, about 10 attachments in 190 commits were stale, and a kill at an arbitrary commit still missed them in three runs. After a kill at such a commit, the SFTP client ended
its connection in five of five runs, presumably because the repeated request's reply has an id that it does not await.

**Fix.** No buffer that the latest checkpoint attaches is recycled. The other attachments (socket chunks and the verifier's catalog) are never pooled.

**Cost.** Such a buffer returns to the pool one commit later.

**Tests.** `TestTakeoverWritesNoStaleBytesIntoAnUpload`, `TestInputIsRecycledOnlyAfterACommitWithoutIt`.
