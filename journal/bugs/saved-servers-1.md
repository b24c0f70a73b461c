# saved-servers-1: a removed program emptied tables at a restore, and a hanging server prevented the restore

State: fixed

- **Found by:** a model that looked for the mistake of [store-1](store-1.md) elsewhere.
- **How it showed:** after `rm /usr/bin/{find,grep,od}`, a restored slot served its unlogged and `MEMORY` tables without their rows. After `mariadbd` was replaced by a program that never reports a start, each restore timed out, so the shell's files were unreachable too.
- **Cause:** the scripts searched for those tables with the visit's programs, and took a failure for an empty result. A server's start could use up the timeout of the whole restore.
- **Fix:** both searches use only bash. In a slot with several services, a restore waits 20 s for each server, and then goes on without it. A server that would lack the rows of its dump is killed by a builtin, not by the visit's `pkill`.
- **Cost:** each host builds its two templates again after the upgrade, since their scripts have changed. Earlier ones stay in the cache for suspended slots. A server with a dump that needs over 20 s to start stays down.
- **Test:** `TestRowsInMemoryAreSavedWithoutTheVisitsSearchPrograms`, `TestServerThatNeverStartsPreventsNoRestore`.
