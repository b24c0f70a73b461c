# store-10: a full host that crashed during a database login never served again

State: fixed

- **Found by:** a model that killed a full host under repeated MySQL logins.
- **How it showed:** at the 7th or 8th kill, the next process never connected to its agent, and logged nothing. Each visit without a current archive was refused.
- **Cause:** three defects.
  1. The guest's own `socket` for a `Dial` was intercepted. The guest keeps a copy of the listener for the dump of `MEMORY` tables, so after the crash it waited for itself.
  2. The copy of an archive waited for the end of a pipe, whose other end was in the guest's unread socket. No timeout ended that.
  3. The host saved all orphans before it served.
- **Fix:** the guest's own calls are exempt from the interception. A failed request closes the pipe. The host lists an orphan as a suspended slot at once, and saves it in the background; it takes an encoder only once the orphan answers, and waits for that as long as the visit is retained.
- **Same mistake:** the guest's `uname` for the login message, and its `mkdirat`. With a temporary log in the handler, the tests of package `full` then showed no intercepted call of a guest.
- **Rejected:** a thread of the guest that closes the listener after the crash. The guest has `GOMAXPROCS=1` and `socket` is a raw call, so that thread would not run; and the dump needs the listener.
- **Wrong guess:** that the guest's `uname` needs no interception. The login message then showed the host's kernel, which the request now replaces.
- **Cost:** none measured. A login to a slot that is still being saved waits, where the whole host used to be silent. After 45 s it fails instead, and a visit with a current archive continues from that.
- **Test:** `TestCrashDuringADatabaseLoginStopsNeitherTheHostNorTheSlot`.
