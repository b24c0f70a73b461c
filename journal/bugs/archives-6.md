# archives-6: MariaDB's general log showed the flush of a snapshot

State: fixed

- **Found by:** a model that tested visits as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** `mysql.general_log` had the whole script a second after a departure.
- **Cause:** the scripts' connections were logged like any other.
- **Fix:** they set `sql_log_off` first.
- **Left:** the connection and that first statement are still logged.
- **Test:** `TestSnapshotIsNotInTheGeneralLog`.
