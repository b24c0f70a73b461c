# analysis-20: mail inside TLS after a packet splice was in no view

State: fixed

Found by an independent tester (a model), as analysis-20. Nothing marked the omission either.

- **Cause:** The proxy logs only ciphertext then, and the agent logged only commands.
- **Fix:** The agent logs each SMTP message that it parses or writes. Views use those once TLS has begun, and file exports always. Older sessions get a `!` line.
- **Cost:** Spliced SMTP is stored once more, in base64. The setting is off by default.
- **Test:** `TestMailInsideTLSAfterASpliceIsShownOrMarked`.
