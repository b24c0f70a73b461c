# last-1: a typed non-ASCII key changes a write or blocks later logins

State: fixed

- **Found by:** an independent tester (a model), as last-1, in 9 of 9 visits. 3600eb2 has it too.
- **How it showed:** during a drain, on an xterm without `LANG`, a confirmed continuation line `été` read back as `té`. After Cyrillic text that was typed key by key, five later logins each opened no channel in 30 s. `LANG=C.UTF-8` or a free slot avoids both.
- **Cause:** the emulator inserts the bytes, but the slot's readline takes them as Meta keys in the C locale. Byte 0xd0 starts a history search that consumes Enter. The fix of [signals-4](signals-4.md) covers only retyped lines.
- **Fix:** the emulator marks such echo in a single-byte locale, and a slot gets Ctrl-V before each Meta key. That has no echo, so a handoff still matches. A typed-ahead line with a Meta key is retyped as a paste, now also on a dumb terminal. [last-2](last-2.md) bounds the copies.
- **Cost:** [retype-3](retype-3.md) applies to those typed-ahead lines. In a UTF-8 locale, it now also applies if non-ASCII text is typed ahead at the start of a line or after a control key, and the line is then edited at its prompt.
- **Test:** `TestNextLoginHasTheWritesOfNonASCIIKeys` and `TestHandoffFollowsNonASCIIKeys`.
