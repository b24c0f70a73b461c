# pasted-interrupt: Ctrl-C inside a paste lost the next write

State: fixed

- **Found by:** an independent tester (a model), as a lead of the area signals.
- **How it showed:** during a drain, a paste of `echo a`, Ctrl-C and `echo b >> f` was confirmed. The next login found the line in `f~` instead of `f`.
- **Cause:** Ctrl-C ends the paste, so readline inserts the `~` of its end sequence, which the emulator ignores. The emulator flags only the first output of a reply as approximate, here the echo of Ctrl-C. The slot had matched that output before Enter, so it did not retype the line. An unknown function key in the same write as Ctrl-C had the same effect.
- **Fix:** a slot retypes the line if a control key follows Ctrl-C in one input whose reply is approximate.
- **Cost:** none; the session state keeps its format.
- **Limit:** the slot still echoes a bell and `~`, which the client has not seen, so that session is not handed off, as before. Its writes survive.
- **Test:** the cases `Ctrl-C in a paste` and `unknown key after Ctrl-C` of `TestCopyDoesNotDependOnEcho`.
