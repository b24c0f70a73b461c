# terminals-4: a Tab in a refused command made the visit's next login fail

State: fixed

- **Found by** an independent tester (a model), as terminals-4.
- **Symptom:** while no handoff succeeded, a here-document with a Tab was refused, and later logins were closed.
- **Cause:** the proxy's command text keeps a Tab, and the emulator's editor drops it. `findCommand` found no input with the refused text, so the refusal had no substitute.
- **Fix:** `findCommand` also reconstructs the lines without completion keys. Removing Tabs from the text would miss a Backspace after one.
- **Cost:** a refusal on a terminal feeds the scanned keys to a line editor. Not measured.
- **Test:** the cases `tab in a here-document` and `backspace follows a tab` of `TestNextLoginHasTheWritesAroundARefusedTerminalLine`.
