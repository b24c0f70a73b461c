# shells-9: one refused command keeps a connection out of its visit's slot

State: fixed

Found by an independent tester (a model), as shells-9. Two connections overlapped during a drain, and the emulator refused `perl` on the first.
8 s after the drain, the second wrote a file, and the first was closed at its next command.

**Cause.** A replay in another connection's slot sends only read-only inputs. `mayReplay` judged the refused command, although the slot is sent a substitute that only fails.

**Fix.** It judges the part of the command that the substitute still runs. That applies to every protocol. A reply that the slot cannot reproduce is [reunion-1](reunion-1.md).

**Failed attempts.** None.

**Cost.** None.

**Tests.** `TestRefusedCommandDoesNotPreventAReunion`, `TestReplayInASharedSlotJudgesTheCompletedPartOfARefusal`.
