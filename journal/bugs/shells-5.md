# shells-5: an edited line with a Tab was not retyped

State: fixed

- **Found by:** an independent tester (a model), as shells-5.
- **How it showed:** while drained, the recall of a pasted block that was indented with a Tab lost a confirmed append. A Backspace over `é` after a pasted Tab stored `caf\xc3e`.
- **Cause:** a retyped Tab would have completed a word, so such a line was left as typed. The emulator also took a Tab after Ctrl-V for a completion key.
- **Fix:** every edited line is retyped, with the quoting of [shells-6](shells-6.md). The emulator keeps a quoted Tab.
- **Cost:** none.
- **Test:** the cases `indented block` and `backspace after a Tab` of `TestNextLoginHasTheWritesOfLinesWithControlKeys`.
