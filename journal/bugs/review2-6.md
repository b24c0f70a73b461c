# review2-6: a giveaway that was split after a tab was delivered

State: fixed

Found by an independent tester (a model). It is a rest of [core-3](core-3.md).

- **Symptom:** no handoff for a giveaway whose second half followed 4 ms later.
- **Cause:** every control character counted as the end of a line.
- **Fix:** a tab does not.
- **Test:** `TestUnfinishedLineOfAThirdPartyWaitsOnlyForItsTimeout`.
