# store-1: a visit that had damaged its database never got an archive

State: fixed

- **Found by:** two models, independently, as store-1 and fleet-6.
- **How it showed:** after `DROP DATABASE mysql`, `rm -rf /dev/shm/*`, `ALTER ROLE postgres NOSUPERUSER` or a move of the data directory, 5 of 5 visits lost all their files with their host.
- **Cause:** any failed flush failed the snapshot. MariaDB's flush and dump began with `USE mysql`. A whiteout in place of the template's directory was an error.
- **Fix:** [no database vetoes a snapshot](../database-flush.md). One whose files could lack committed rows is named in the header, and stays down at the restore until the visit starts it. The `USE` is gone, and a hidden template is left out.
- **Cost:** such a visit's first archive is about 3 s later, since the first two failures may be a brief lock. A PostgreSQL that takes no checkpoint adds 0.6 s to each snapshot. The header has two new optional keys.
- **Left:** a MariaDB that is hung, admits no administrator, or has a locked table without a log stays down after the restore, although its InnoDB tables are probably whole.
- **Test:** `TestEachWayOfSavingKeepsTheFilesOfEachSlot`, `TestSnapshotWithoutACheckpointHasAsynchronousCommits`, `TestDatabaseThatWasNotFlushedStaysDownUntilTheVisitStartsIt`.
