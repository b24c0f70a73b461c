# retype-3: a typed-ahead Tab prevents the handoff

State: fixed

- **Found by:** an independent tester (a model), as retype-3.
- **How it showed:** while drained, a loop that was indented with a Tab followed `sleep 1`. After the drain, `perl` got a fork error. The writes survive. The fix of [unknown-line](unknown-line.md) caused it.
- **Cause:** the line discipline and readline echo the bell key and the retyping, so each replay diverges.
- **Attempts:** a build that gave targets the original keys after type-ahead, and retyped only in copies, passed the first case, and 6 of 6 next logins had the right writes. It was not adopted, for two risks that were not tested: a target that is retained before it diverges would keep another line's writes, and a later Tab that completes a word would prevent a handoff that now works. Holding the keys until their prompt needs a substitute for the line discipline's echo.
- **Fix:** a line that was edited ahead of its prompt is replayed with its own keys; the emulator decides that for each line, so a later completion is still retyped.
  A target that diverges keeps nothing, now that writes are [deltas](../shell-deltas.md). The emulated line discipline also echoes a control key as `^X`.
- **Remains:** if bash would have completed a word or recalled another line, no keys reproduce both the echo and the line. That costs the handoff, and no data.
- **Test:** `TestHandoffFollowsEditingKeysThatWereTypedAhead`.
