# tools-14: a new webhook replayed the log after an outage

State: fixed

Found by an independent tester (a model), as tools-14. Earlier URLs were posted as new.

- **Cause:** An incomplete read counted as the end of the log.
- **Fix:** The command waits for a complete one.
- **Cost:** None.
- **Test:** `TestNewWebhookWaitsForTheEndOfTheLog`.
