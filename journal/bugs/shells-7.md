# shells-7: Ctrl-U in `cat >> f` gave the next login another file

State: fixed

- **Found by:** an independent tester (a model), as shells-7.
- **How it showed:** while drained, the emulator stored Ctrl-U, Ctrl-W and Ctrl-Z as text, and the slot's line discipline applied them.
- **Cause:** the emulator's canonical mode knew only Enter, Ctrl-C, Ctrl-D and Backspace. Its Ctrl-C also kept the complete lines that were typed ahead, which Linux discards.
- **Fix:** it also applies Ctrl-U, Ctrl-W, Ctrl-V and Ctrl-R, the client's `VERASE` and `IUTF8`, and discards all unread input at Ctrl-C. It ignores the other signal keys and flow control, which a slot then [does not get](shells-4.md). These keys still escalate.
- **Cost:** none. As before, Ctrl-Z does not stop a program while no handoff succeeds.
- **Limit:** by the code, the emulator ignores a client's other special characters, such as a changed `VKILL`.
- **Test:** `TestCanonicalModeStoresTheBytesOfTheSandbox`, and the cases `line discipline` and `interrupted type-ahead` of `TestNextLoginHasTheWritesOfLinesWithControlKeys`.
