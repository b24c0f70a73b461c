# history2-2: an edited terminal line after a stored date lost all writes of the visit

State: fixed

- **Found by:** an independent tester (a model), as history2-2.
- **How it showed:** without a free slot, a terminal ran `date > FILE` and edited that line or a later one. Every later login was closed, since the writes reached no slot.
- **Cause:** after a volatile write, any difference in a reply failed the copy, also one in echo. The emulator approximates some echo, and the retyping of a line added to the slot's (retype-1).
- **Fix:** a copy compares a terminal's differing reply again without its echo. A command's output is compared as before. Before a retyping, a key without echo keeps readline from inserting the last typed text and the sentinel as one. That had prevented 3 of 12 later handoffs, and now 0 of 12.
- **Cost:** none. A handoff still needs an equal echo.
- **Test:** `TestCopyDoesNotDependOnEcho`, cases "edited date" and "edited line after date", and `TestSentinelIsNotInsertedWithEditedText`. Both triggers of the first case keep the writes in 4 of 4 visits.
