# handoff-7: a command that is running at the disconnect never takes effect

State: fixed

Found by an independent tester (a model), as handoff-7. `sleep 15; echo saved > f` left no file. The same held after a channel's close
(protocols-8, protocols-11).

**Cause.** Only a delivered `Persistent` output made a session unsaved.

**Fix.** A long sleep now escalates. Where that fails, a command that may write counts as a write when its connection or its channel ends,
and a slot runs it.

**Cost.** A slot for such a session. After its channel's end, the command's order against later writes is not kept.

**Test.** `TestCommandThatOutlivesItsConnectionGetsASlot`, `TestWritesThatADecoyCannotReportAreSaved`.
