# failover-times-1: a pause of a full host changes file times

State: fixed

- **Found by:** a model. A session in a slot writes a file and reads its times with `stat` or `ls --full-time`. Its host is paused for 2.5 s, and the session reads them again.
- **Effect:** the times differ by 0.3 to 75 ms, and so by a second if that crosses one. Contents, PIDs and inode numbers stayed equal.
- **Cause, by reading:** the session [fails over](../unresponsive-hosts.md) after 300 ms. No delta has the times of a write in a slot, so the replay estimates them, and a `clock` field matches within 2 s.
  8d213c5 waits for a paused host, and its times stayed equal in the same check.
- **Fix:** the verifier records whether a `clock` field of the replay differed. If one did, a live slot is not replaced, and the session waits for its host.
  That covers the start times of processes and logins too. It also applies to a session that only ran `date`, since a field's type does not say whether its time can be read again.
  Identifiers such as PIDs and inode numbers are translated, so they need no such rule.
- **Result:** 42 sessions read times, PIDs, inode numbers and SQL identifiers across a pause of each full host. No value changed, and sessions without a changed time still moved within 0.7 s (one run).
- **Test:** `TestHasChangedTime`, and the case "the replay changes a time" of `TestSessionWaitsForAnUnresponsiveSlotThatNoReplayReplaces`.
- **What remains:** [failover-times-2](failover-times-2.md).
