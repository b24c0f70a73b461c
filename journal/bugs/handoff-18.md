# handoff-18: rules see no stdin line of `cd /tmp && bash`

State: fixed

- **Found by** an independent tester (a model), as handoff-18.
- **Symptom:** neither a vote nor an escalation, although the emulator ran the lines.
- **Cause:** the whole request had to be a shell for its stdin to be split into commands.
- **Fix:** leading commands that read nothing, assignments and output redirections are recognized. In any other form, the emulator escalates before a shell runs such stdin.
- **Cost:** those other forms take a slot, and their stdin is still logged as an upload.
- **Test:** `TestShellThatReadsOpaqueStdinEscalates`, and the test of `shellCommand`.
