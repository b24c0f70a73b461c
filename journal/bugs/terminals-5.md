# terminals-5: a failover changed `backend_start` after `select distinct *`

State: fixed

- **Found by:** an independent tester (a model), as terminals-5.
- **How it showed:** a session's start time in `pg_stat_activity` was 7 to 27 s later after a failover.
- **Cause:** the fix of [clientside-1](clientside-1.md) recognized an asterisk only after `select`, a comma or a dot.
- **Fix:** every asterisk before that view counts, except that of `count(*)`.
- **Cost:** such a session closes with its host.
- **Dropped:** a check for a whole row, as in `select a from pg_stat_activity a`. That session closes without it.
- **Test:** the case `all columns` of `TestFailoverKeepsTheTimeOfATransaction`.
