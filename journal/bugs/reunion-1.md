# reunion-1: a reply that the visit's slot cannot reproduce closes a reader after a shortage of slots

State: open

Found by an independent tester (a model), as a part of shells-9. Two terminals of a visit ran `tty` during a drain. After the drain, one wrote a file,
and the other was closed at its next command. No write is lost, and no stale reply is sent.

**Cause.** Each emulator knows only its own connection, so both print `/dev/pts/0`. In the slot only one terminal can have that name, and the other's replay diverges.

No order of the handoffs matches both replies, and a handoff without a matching replay would break a stronger promise.

**Failed attempt.** A prototype's `tty` continued the numbers of the visit's earlier logins, so the second terminal printed `/dev/pts/1`. The script then passed,
whichever connection held the token. But if the first connection left during the drain, the second could not be handed off, and its `perl` failed:
a new slot's first terminal is `/dev/pts/0`. The prototype was dropped.

**Left to try.** The binding gives both tiers the session's first terminal number, and the slot skips the lower ones. That would not cover `who`, `w` or `ps`,
whose replies on an emulator lack the other connection.

**Since writes are deltas,** the two terminals could stay on their emulators and both work, which they do if one has written before a slot is free.
Without the move to a slot, though, the first escalation after a write closes every reader that has seen the earlier state, which is the more common case.
Either terminal can be the one that moves. That move is now a joint replay, and is given up if one of them diverges, so only an escalation closes a terminal.

A connection that had written could not follow another either. In 8d213c5, a second writer waited up to 50 s for a slot instead, so after a short shortage both worked.

| Option for two writers | Assessment |
|---|---|
| Wait for a slot before the second write, as 8d213c5 did | It helps only if the shortage ends within the wait, and stalls a write that works today. Rejected. |
| Skip the closed channels and the lines that only write files, whose effects the log has | The slot would answer without having been verified against those replies. That breaks the design's invariant. Rejected. |
| Replay the second in a private overlay of the slot, and then switch its mounts | Its shells keep their directories and open files in that overlay. |
| **Replay all open writers into the one new slot, in the order of the log** | It keeps the invariant. Built. |

The last is the [joint replay](../joint-replay.md), which fixes the case of two writers. It does not cover `tty`, or PIDs that both emulators gave out.

`TestKnownIssueOfATerminalThatCannotFollowIntoASlot` expects that close. Its first half and `TestReunionLeavesNoConnectionBehind` cover the move without an escalation.

**Second reader** (a model, by reading). Not agreed: nothing here shows that no fix exists. The file names untried ones.
