# unconfirmed-clock: a capture node without cached settings deleted its retention clock

State: fixed

- **Found by:** a reading of the code. It is a regression of the fix of [retention-clock](retention-clock.md).
- **How it showed:** in the test below, the file `clock` was gone after one maintenance pass. A wall clock that had jumped ahead would then expire records early.
- **Cause:** until it has the controllers' settings, a node runs with a retention of zero, which the store took for the operator's choice.
- **Fix:** the policy says that the retention is unknown, and the store then leaves the clock unchanged.
- **Cost:** the wait for the controllers counts as downtime, and so delays expiry.
- **Test:** `TestUnconfirmedSettingsKeepTheRetentionClock`.
