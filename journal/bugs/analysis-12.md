# analysis-12: STIX and the webhook published truncated URLs

State: fixed

Found by an independent tester (a model), as analysis-12. None of four valid URLs was exported.

- **Cause:** A pattern for unquoted shell text was applied to everything.
- **Fix:** A sinkholed request's URL is taken whole, and a quoted one up to its quote. STIX literals are escaped.
- **Cost:** A notification marks a URL above 8 KiB as truncated. STIX has it whole.
- **Test:** `TestURLsAreFoundWhole`, `TestSinkholedURLIsOneSTIXLiteral`.
