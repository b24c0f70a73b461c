# spec-20: a suspension started a MariaDB replica

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** MariaDB starts a configured replica when it starts, and the stop script did not count one as state that a restart would show.
- **Fix:** such a slot stays in memory, or else shows a reboot, after which a real server runs its replica too.
- **Remains:** the `update_time` of InnoDB tables is `NULL` after a suspension. Keeping every written table's slot in memory for that would end suspensions. `docs/visits.md` lists it.
- **Test:** `TestRestoredDatabaseHasItsRows`.
