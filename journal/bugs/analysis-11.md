# analysis-11: a filtered Cowrie file lacked the start of each session

State: fixed

Found by an independent tester (a model), as analysis-11. With `--command`, `--outcome` or `--state`, earlier events were skipped for good.

- **Cause:** The cursor passed sessions that did not match yet.
- **Fix:** A position lists the recent sessions that it has selected. When one first matches, its earlier records and files are read again.
- **Second fix:** the list forgets a session 2 minutes after its end, and a background job can make it match later. For such a session, the filter is evaluated on its older records in a temporary index. If those match, they have been exported. Listing every selected session was rejected, since the checkpoint would grow without a bound.
- **Cost:** About 45 bytes of checkpoint for each recent session, and one more read of a session that becomes active after its end.
- **Tests:** `TestFilteredFeedHasTheWholeSessionOnce`, `TestSessionThatMatchesLongAfterItsEndIsInTheFeedOnce`.
