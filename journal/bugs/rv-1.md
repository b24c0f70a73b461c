# rv-1: a pause of a host replaced a working database by an archive in which it stayed down

State: fixed

- **Found by:** a model that tested the fixes of this round on running labs. 5e986ed4 does not have it.
- **How it showed:** a login during a pause of 4 s switched to the archive. Rows that no snapshot could dump were gone, and each later database login was closed.
- **Cause:** a slot with [such a database](../database-flush.md) now has an archive of its other files, and a login preferred any archive to a host that was silent for 1 s.
- **Fix:** the restoring host reports that a server stays down. The login then waits `lease_grace_period` for the former host before it switches.
- **Left:** a longer silence, with a login, still gives those rows up for the visit's other files.
- **Test:** `TestLoginWaitsForASilentSlotByWhatASwitchWouldLose` covers the wait. The host's report was checked only with the finder's script.
