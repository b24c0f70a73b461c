# history2-1: a takeover resumes sessions that have already closed
State: fixed

- **Found by** an independent tester (a model), as history2-1.
- **Symptom.** Idle clients sent a FIN and received the proxy's FIN, and the proxy was killed at once. Its backup resumed all 11
  sessions. They stayed open, each with its decoy, and with a keepalive due in 2 hours.
- **Cause.** Only a later record outdates a checkpoint. Data waited for such a record, but the proxy's FIN or RST did not.
  Nor did its ACK of the client's FIN, which the client then never repeats to the backup.
- **Fix.** `gate.Conn.CopyState` takes a function that revokes the copy. `Close` and the ACK of a FIN wait for it.
  The proxy's `revokeCheckpoint` waits for a durable record after the checkpoint, and appends one if there is none.
- **Failed attempts.** None.
- **Cost.** The close of a session that is unchanged since its checkpoint waits for one sync. If no record becomes durable,
  it proceeds after 1 s. The sweep has by then told the backup to drop the checkpoint, so a closed session can be resumed only if
  its proxy reached the client, but neither the log nor its backup, and was then lost.
- **Tests.** `TestClosedSessionIsNotResumed` and `TestCloseWaitsForTheStandbyAndNotForTheLog` in `test/faults` fail without the fix.
  The tester's script now leaves 0 of 16 sessions open.
