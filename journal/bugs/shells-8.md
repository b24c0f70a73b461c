# shells-8: a pasted ESC changed a stored file

State: fixed

- **Found by:** an independent tester (a model), as shells-8.
- **How it showed:** the emulator stored a pasted line without its escape sequence, and the visit's slot with it. That, or a pasted Backspace, also prevented every handoff.
- **Cause:** `LineEditor` parsed escape sequences inside a paste, and only a pasted Tab or newline made the echo approximate.
- **Fix:** a paste is text up to its end mark, also if packets split that mark. Any control character in it makes the echo approximate.
- **Cost:** such a paste escalates.
- **Test:** `TestLineEditor`, and the case `pasted escape` of `TestNextLoginHasTheWritesOfLinesWithControlKeys`.
