# shells-4: Ctrl-S during a drain locked the visit out

State: fixed

- **Found by:** an independent tester (a model), as shells-4.
- **How it showed:** after Ctrl-S on an emulator, no replay finished, and each later login was closed. In a lead of the same tester, Ctrl-O ran a line twice in the slot.
- **Cause:** a slot got keys that the emulator had ignored. Its terminal stopped the output, or its readline ran the key's command.
- **Fix:** once the client has the emulator's approximate echo, a slot gets no Ctrl-S, Ctrl-Q, Ctrl-Z or Ctrl-\\. At a prompt it gets Ctrl-@ for every other ignored control or Meta key, and retypes the line. The emulator also reports a line that Ctrl-C ends.
- **Cost:** the session state has a new field.
- **Limit:** by the code, after keys for a running command, a slot still gets the Ctrl-O of a line that is never finished, since that has no report. The keys of an exec request with a terminal are replayed as typed.
- **Test:** the cases `flow stop`, `suspend at a prompt`, `operate and get next` and `search and meta keys` of `TestNextLoginHasTheWritesOfLinesWithControlKeys`.
