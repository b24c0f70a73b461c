# retype-3: a typed-ahead Tab prevents the handoff

State: open

- **Found by:** an independent tester (a model), as retype-3.
- **How it showed:** while drained, a loop that was indented with a Tab followed `sleep 1`. After the drain, `perl` got a fork error. The writes survive. The fix of [unknown-line](unknown-line.md) caused it.
- **Cause:** the line discipline and readline echo the bell key and the retyping, so each replay diverges.
- **Attempts:** none was built, for lack of time. A target could get the original keys, but one that is retained before it diverges would keep another line's writes. Holding the keys until their prompt needs a substitute for the line discipline's echo.
- **Test:** `TestKnownIssueOfAHandoffAfterATabThatIsTypedAhead`.
