# last-2: a here-document that is typed ahead on a dumb terminal blocks later logins

State: fixed

- **Found by:** an independent tester (a model), as last-2, in 3 of 3 visits. It is what remained of [retype-4](retype-4.md).
- **How it showed:** during a drain, with `TERM=dumb` and an earlier write, a here-document was typed during `sleep 1`. The emulator refused it, and five later logins each opened no channel in 30 s.
- **Cause:** an unmarked prompt was recognized by the start of the typed line after it. Readline shows the substitute instead, and only the end of a line that is wider than the terminal. A typed line that starts with `> ` also hid every continuation prompt. The stalled copy was repeated for as long as logins arrived.
- **Fix:** the delimiter also accepts the start of the final line and a scrolled line, and compares the text after `> `. From the third stall on, a copy that has typed on a terminal is final if its slot still answers a barrier, or supports none.
- **A race that remained:** in 2 of about 60 such visits under load, the next login lacked the later writes. The barrier before the type-ahead was answered before readline had read the Enter key, so the typed line could not be erased. A barrier now waits up to 1 s for that key's echo. Then 0 of 108 visits failed.
- **A second race:** the here-document's test still failed about 1 run in 10 under load. A copy delayed every key by 1 s after a running command's output, a margin meant for Ctrl-C, so the lines arrived as `sleep 1` ended. Readline then changed the terminal's mode amid them, and 9 of 352 traced copies missed a prompt. The login's timeout expires before a stalled copy is repeated. Keys other than signal keys now wait at most 50 ms longer than they did originally. Then 0 of 168 such visits failed, and 0 of 56 with an edited continuation line. That workload also passed 48 and 16 visits without the change, so the traces are the evidence for the cause.
- **Limit:** lines that reach a slot just as their command ends, or after it, can still meet that race, although 0 of 96 visits with `sleep 0.04` failed. Holding each line until its prompt was not attempted.
- **Cost:** a visit whose copy is final loses its writes and is refused, even if a further copy would have succeeded. That takes about 5 minutes plus the session's duration, during which each login waits up to 50 s.
- **Test:** the "dumb" cases of `TestCopyDoesNotDependOnEcho`, `TestUnmarkedPromptPrecedesTheEchoOfTypeAhead`, `TestCopyKeepsTheDelayOfTypeAheadAfterOutput`, `TestBarrierWaitsUntilReadlineAcceptsTheLine` and `TestFinalCopyEndsAtAMissedPrompt`.
