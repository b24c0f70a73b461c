# services-4: a login to a database depends on the slot's client program

State: fixed

- **Found by:** a model that tested an address with several services as a client.
- **Cause:** the host read a visit's accounts with the slot's own client, over the Unix socket. If that failed while the server ran, every account counted as locked. The flush before a snapshot used the same client.
- **Fix:** the host reads and creates accounts, and flushes, through its own adapter. It tries the socket with the credentials of the server's user or root, and then TCP from the visit's address.
  Five scripts are gone, and a login no longer starts a shell and a client.
- **Rejected:** falling back to the persona's accounts. That would accept a password that the visit has changed.
- **Rejected:** running a sealed copy of the client. It would not help once the socket needs a password that the visit has changed.
- **Left:** the dump of `MEMORY` tables still uses the slot's client, because it also runs after the host's crash. Without that client, such a slot [still gets an archive](store-1.md), in which only MariaDB stays down; and a slot with MariaDB is rebooted in place of a suspension.
  A visit that leaves the host no administrator on either route is locked out, as before.
- **Test:** `TestLoginsAndSnapshotsNeedNoClientOfTheSlot`, `TestLoginsAndSnapshotsSurvivePasswordsOnTheSocket`, `TestMemoryTableOutlivesTheAccountOfTheServersUser`.
