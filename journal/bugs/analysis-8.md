# analysis-8: attachments were omitted for valid or common headers

State: fixed

Found by an independent tester (a model), as analysis-8. Comments, digests, 8-bit subjects and mbox lines hid them.

- **Cause:** The standard library's parsers stop at the first irregularity.
- **Fix:** The three fields are found and normalized first, and a digest's parts default to messages.
- **Cost:** The index is rebuilt.
- **Test:** `TestAttachmentsAreFoundUnderUnusualHeaders`.
