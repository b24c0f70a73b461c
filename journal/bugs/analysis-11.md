# analysis-11: a filtered Cowrie file lacked the start of each session

State: open

Found by an independent tester (a model), as analysis-11. With `--command`, `--outcome` or `--state`, earlier events were skipped for good.

- **Cause:** The cursor passed sessions that did not match yet.
- **Fix:** A position lists the recent sessions that it has selected. When one first matches, its earlier records and files are read again.
- **Still open:** a session can first match until 2 minutes after its end; after that, only its new events are exported.
- **Cost:** About 45 bytes of checkpoint for each such session.
- **Test:** `TestFilteredFeedHasTheWholeSessionOnce`.
- **Expected failure:** `TestKnownIssueOfASessionThatMatchesLongAfterItsEnd`. Without the limit, a checkpoint would list every selected session.
