# follower-retraction: a follower kept events that a takeover or handoff voided later

State: fixed

- **Found by:** the project, as the remainder of analysis-2.
- **How it showed:** `export cowrie --follow` had a former owner's command or close, or a program of a machine that lost the handoff, and a later export did not.
- **Cause:** the event was valid when it was written. No delay is long enough, since a partition can postpone the record that voids it.
- **Fix:** after a migration or a discard, the feed reads the session's earlier activity and adds a `retraction` for what is now void. That includes a `proxy_lost` close that a late migration disproves, after which the real close was missing.
- **Cost:** one more query of the log for such a page, and up to 2,048 hashes in a checkpoint.
- **Tests:** `TestFeedRetractsExactlyTheVoidActivityThatItHasReturned`, `TestFeedRetractsTheCloseOfASessionThatWasTakenOverLate`.
