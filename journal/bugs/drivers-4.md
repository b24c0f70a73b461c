# drivers-4: a temporary table named `text` prevented the handoff

State: fixed

- **Found by:** an independent tester (a model), as drivers-4.
- **How it showed:** the PostgreSQL emulator confirmed an INSERT into a later `text` column, which the server rejects. Every replay diverged, and `select 1 + 1` got error 53200.
- **Cause:** the server searches the temporary schema first, so the table's row type shadows `text`. Likewise a temporary `pg_database` shadows the catalog, whose recorded rows the emulator returns.
- **Fix:** creating a temporary table escalates if its name is `text` or that of a permanent relation. `int` and `integer` are keywords and cannot be shadowed. MariaDB has no row types, and none of its recorded queries reads a table.
- **Cost:** such a statement fails while no full machine is free.
- **Test:** the case `unsupported` of PostgreSQL's `TestEmulatorMatchesTheServer`.
