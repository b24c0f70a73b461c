# triage-9: the webhook cut a command without a mark

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** a command of 3,000 bytes arrived with 2,048, without the text that its rule matched. A chat also showed an escape twice escaped.
- **Cause:** both the proxy's `rule_match` and the webhook cut at an undocumented size. `text` was escaped for display, and again as JSON that preserves bytes.
- **Fix:** both cut at the documented 8 KiB, and set `truncated`. `text` is encoded as it is.
- **Cost:** a `rule_match` can be four times as large.
- **Test:** `TestCutCommandsAreMarked`, `TestTextIsEscapedOnce`.
