# unknown-line: after keys for a running command, a slot can run another line

State: fixed

- **Found by:** an independent tester (a model), as a lead of the area terminals. It is what remains of [clientside-5](clientside-5.md).
- **How it showed:** with both full hosts paused, `cat >> FILE`, a line and Ctrl-D preceded `HISTSIZE=0`, an append and its recall. The next login lacked the second append. A later Tab stored a completed word.
- **Cause:** the proxy cannot tell whether keys went to a command or to the next prompt, so it stops following the edited line, and a slot gets the keys as typed.
- **Fix:** the emulator adds each inexactly edited line to the echo of its Enter key, with the range of keys that the prompt has read. A slot gets the bell key for each Tab in that range, and retypes the line, also before its prompt. A retained slot that got the line before its report, and diverges, is saved again.
- **Cost:** the retyping of a typed-ahead line is echoed, so that replay diverges and a copy saves the writes. The session state has new fields, so no session moves between this build and an earlier one. Earlier proxies ignore the reports, and a transcript without them is replayed as before.
- **Later:** [shells-6](shells-6.md) extends this to control characters, and to typed-ahead lines of over 4 KB.
- **Test:** `TestNextLoginHasTheWritesAfterKeysForARunningCommand`. Its cases also passed with the shipped rules and a drained full machine.
