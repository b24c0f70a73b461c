# failover-times-2: the loss of a slot changes file times

State: open

- **Found by:** a model, by reading, after [failover-times-1](failover-times-1.md).
- **Effect:** the replay that replaces a lost slot gives its files other times, by milliseconds.
- **Cause:** no delta has the times of a write in a slot. Refusing such a replay would close the session, since its slot cannot be waited for.
- **Who can notice:** only a session that has printed such a time, and prints it again.
- **Test:** `TestKnownIssueOfALostSlotWhoseReplayChangesATime`.

A fix is possible, but laborious, and was not built.

| Option | Assessment |
|---|---|
| Refuse the replay | It closes a session that works today, also one that only ran `date` |
| Translate a changed time, like a PID | It covers only the same text. `stat -c %Y` after `ls --full-time`, or a comparison by `find -newer`, would contradict it, and a time in whole seconds cannot be told from the present |
| The slot reports the times of its writes before each reply | Exact. The slot would scan its upper layer after every command, and the transcript would carry the result, so that a replacement sets the times as a follower does those of an emulator |
| Give each write a time that follows from the transcript, in the first slot and in its replacement | It needs no report, but the same scan after every command, since a shift of milliseconds can cross a second |

Each exact fix thus adds a scan of about 2 µs for each changed file, and a call to the guest, to every command of every slot. It would serve a session
that prints a time, loses its slot, and prints that time again. The fix is unfinished, not impossible.

**Review of the options** (another model, by reading). A fix is only laborious, and would cost a scan after each command.
