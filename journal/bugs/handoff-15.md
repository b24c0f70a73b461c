# handoff-15: plain use of a terminal prevents every handoff

State: fixed

- **Found by** an independent tester (a model), as handoff-15.
- **Symptom:** Up at the first prompt, `ls -a` after a logout, `^a^b` and a resized `vt100` differed from bash without escalating.
- **Cause:** the emulator rang the bell for an empty history, and had no model of the others.
- **Fix:** Up is silent then. The others escalate, as does recalling a history that bash has loaded, joined or edited, or that exceeds the editor's 8 KiB.
- **Cost:** those sessions take a slot.
- **Test:** `TestUpKeyWithoutHistoryMatchesSandbox`, `TestUnknownTerminalStateEscalates`.
