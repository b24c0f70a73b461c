# archives-5: an unlogged table and ALTER SYSTEM prevent every archive

State: open

- **Found by:** a model that tested visits as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** such a visit ended with its host, with the rows of its ordinary tables.
- **Cause:** an unlogged table needs a clean shutdown, and the server was never restarted with a changed configuration, which could keep it down.
- **Fix:** a snapshot restarts it if `pg_file_settings` shows that a reload could apply `postgresql.auto.conf`, and that has no setting of TLS. The settings then take effect, even without the visit's reload.
- **Left:** other settings, and other changed files of the configuration. A recovery would empty the unlogged table, which is an older state.
- **Test:** `TestSnapshotHasUnloggedRowsAfterAlterSystem`, `TestKnownIssueOfAnUnloggedTableWithASettingThatNeedsARestart`.
