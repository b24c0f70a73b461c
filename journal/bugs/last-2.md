# last-2: a here-document that is typed ahead on a dumb terminal blocks later logins

State: fixed

- **Found by:** an independent tester (a model), as last-2, in 3 of 3 visits. It is what remained of [retype-4](retype-4.md).
- **How it showed:** during a drain, with `TERM=dumb` and an earlier write, a here-document was typed during `sleep 1`. The emulator refused it, and five later logins each opened no channel in 30 s.
- **Cause:** an unmarked prompt was recognized by the start of the typed line after it. Readline shows the substitute instead, and only the end of a line that is wider than the terminal. A typed line that starts with `> ` also hid every continuation prompt. The stalled copy was repeated for as long as logins arrived.
- **Fix:** the delimiter also accepts the start of the final line and a scrolled line, and compares the text after `> `. From the third stall on, a copy that has typed on a terminal is final if its slot still answers a barrier, or supports none.
- **A race that remained:** in 2 of about 60 such visits under load, the next login lacked the later writes. The barrier before the type-ahead was answered before readline had read the Enter key, so the typed line could not be erased. A barrier now waits up to 1 s for that key's echo. Then 0 of 108 visits failed.
- **Cost:** a visit whose copy is final loses its writes and is refused, even if a further copy would have succeeded. That takes about 5 minutes plus the session's duration, during which each login waits up to 50 s.
- **Test:** the "dumb" cases of `TestCopyDoesNotDependOnEcho`, `TestUnmarkedPromptPrecedesTheEchoOfTypeAhead`, `TestBarrierWaitsUntilReadlineAcceptsTheLine` and `TestFinalCopyEndsAtAMissedPrompt`.
