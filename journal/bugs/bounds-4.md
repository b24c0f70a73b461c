# bounds-4: damage to the freelist of an open spool stopped all later events

State: fixed

Found by an independent tester (a model), as bounds-4: 0 of 20 events reached a healthy log.

- **Cause:** a commit panicked, and so did bbolt's rollback, which reads the same page. The write lock stayed held, and the next commit blocked.
- **Fix:** the spool uses the rollback that reads nothing, so the commit fails and the events go to the log directly. `drain --wait` names the remedy for an unreadable spool.
- **The same mistake** was in `visits.db`, where it blocked all later saves and the agent's exit. Both stores now use the package `boltfile`.
- **Cost:** none.
- **Test:** `TestEventsAreLoggedAfterDamageToTheFreelistOfAnOpenFile`, `TestStoreClosesAfterDamageToItsOpenFile`.
